# `mv` of a folder to `/var/tmp` left the only copy in the image

**How it showed.** On a personal site a script moved a folder right into `/var/tmp`, and synced. The host lost the originals and got no copy, and `perdure kill` then destroyed nearly all the files.
A temporary folder, or a temporary file that was open, also stayed private when it was renamed to a name of the user's choice.

**Found by.** A tester of the clients.

**Cause.** Every `mkdir` with mode 0700 was taken for `mkdtemp`'s, and `mv` and `cp -a` make their folders so. A rename moved only closed files to the host.

**Fix.** A folder is not temporary if its thread has just failed to rename something to that name, as `mv` has. One whose name was looked for first goes to the host when its time is set, as by `cp -a`. A temporary folder with nothing in use is copied to the host by a rename to a free name.
A file that is renamed while open goes at its last `close`.

**Test.** `test_a_folder_that_is_moved_there_is_the_hosts_at_once` and `test_a_temporary_file_that_is_renamed_while_open_is_the_hosts_once_closed`, which failed without the fix.

**Cost.** Such a move now runs at the speed of a mount: on a machine with a load of 140, 3,000 files took over 90 s, as they did into an existing folder. A folder that has gone to the host takes no sockets,
named pipes or shared mappings. If the host's disk fills during a folder's rename, that fails, the folder stays whole, and a partial `.perdure` is left there.
What `mkdir -m 700` makes is still private, and so is a copied or renamed folder that holds an open file, a hard link, a socket or a named pipe, or a renamed file that is not yet closed.

**Failed attempts.** Putting every folder that was looked for first on the host failed programs that make one for a socket or a named pipe. Dropped on paper: asking for a name that looks random, since `archive` does.

**Second reader.** A tester of the files renamed temporary folders and open files through 23 crashes of the site, and lost nothing. A working folder, a mapping, modes and times came through a rename.
But two hard links in a renamed folder became two files, with no error. And two programs that worked before met the cost above: one looked for a folder before it made it for a socket, and one used SQLite's write-ahead log in a renamed folder.
The first two are mended, and `test_a_folder_with_pipes_or_hard_links_stays_whole` failed without that. The log still fails there, as on any mount.
Another made sockets, named pipes, mappings and SQLite logs in folders that had been looked for first, and all work again. Modes, times, a working folder and a mapping held through
`cp -a` or the setting of a folder's time. Once such a folder has gone to the host, a named pipe gives `EPERM` there and SQLite's log fails. Both worked before.
