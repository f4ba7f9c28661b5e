# A fixed name in `/tmp` stayed private

**How it showed.** On a personal site, files in a folder from `mkdir -m 700 /tmp/results` reached the host only at the process's end. Two processes both made and locked `/tmp/nightly.run` with `O_EXCL` and mode 0600.

**Found by.** A reading of the known limits.

**Cause.** Those calls are just what `mkdtemp` and `mkstemp` make.

**Fix.** A name is the host's if it is in read-only memory, or among its process's arguments or variables, where no random name can be. Named pipes and sockets can be made below such a folder, and are private.

A name is also the host's if it follows `/tmp/` in a file that the image has read, such as a script, its bytecode or its settings (`kernel/written_names.h`).
`test_a_name_that_stands_in_a_script_is_the_hosts_whatever_its_mode` failed before. On a personal site, that costs a search of the first 256 KiB of each read of a file.

**Names made of words.** A name is also the host's if each run of letters, digits and underscores in it consists of words that the image has read or was given, or is too short to be random.
The kernel keeps hashes of up to 16,384 words from the first 8 MiB that it reads of files, which adds up to 64 KiB to a checkpoint on a personal site. The time was not measured.
By estimate, a few in a million of Python's random names pass for words, and then are the host's, as on Linux. `test_a_name_that_is_put_together_from_a_scripts_words_is_the_hosts` shows it.
Dropped on paper: to reserve every private name on the host, which costs two durable writes for each temporary file, and makes each a change that sets a job aside.

**Dates.** One such as `20270109` now counts as a word. `test_so_is_one_with_a_date_but_not_one_with_digits_that_may_be_random` shows it.

**Hashes: built and taken out.** A run of 8 or more hexadecimal digits counted as a word too, or 10 where Python's `tempfile` may have drawn them. That made the script pass, and 20,000 of Python's names, 300 of `mktemp`'s and SQLite's temporary file all stayed private.
But an outside tester of the fix showed that names from `uuid4().hex` became the host's. A reboot that emptied `/tmp` then took a job's partial results, and such a file could not be mapped. That is worse than the fault.

**Reservations.** A hash and a random number look alike, so no rule can tell them apart. Each private name is therefore reserved on the host, and a wrong guess gives the second taker `EEXIST` (`host/reservations.h`).
The node does that itself with no sync, so it is no change and needs no commit of the log. It replaces the call that asked the server whether the name was free.
A reservation is a symbolic link to a path that names its process. An empty file of mode 000 was dropped on paper: root could write to it, and after a crash nothing would show whose it was.
With the owner in the link, a repeated call finds its own, and one listing at the process's end removes even those that a crash made it forget.
A reboot that empties `/tmp` takes the reservations, as on Linux it would take the lock file. The tests are `two-processes-hold-one-lock-in-tmp` and `test_a_private_name_is_reserved_on_the_host_for_just_as_long_as_it_lasts`.

**What the first reservations broke.** A tester found three plain uses that had worked in 0.3.1. Each now has a test in `test_temporary_folders.py`.

- `os.makedirs(name, 0o700, exist_ok=True)` failed in a second process, if the name passed for a random one. So does `/tmp/pytest-of-USER`, and a second `pytest` fell back to another name. A `mkdir` that meets a reservation now gives `EEXIST` and makes a private stand-in.
  A real folder as the reservation was dropped on paper: its owner's end would remove it under a process that had yet to fill it. A program that waits for such a folder to vanish, and never tries `mkdir` again, waits for ever on its stand-in.
- An upgrade failed if the new program made the old one's name, since the old one is kept for going back. The link now names both.
- A listing of `/tmp` gave a process's own files the type of their links, so `find -type f` missed them.

**Test.** `test_a_name_that_the_user_gave_is_the_hosts_whatever_its_mode`. It fails on release 0.3.0. `test_named_pipes_in_a_closed_folder_of_the_hosts_are_as_on_linux` guards what worked before.

**Cost.** Such a folder has the speed of a mount, and takes no writable shared mappings.

**Failed attempts.** The rule alone broke programs that make a closed folder for a socket. Dropped on paper: moving a folder at its first `fsync`, which would also move real temporary folders out of the checkpoint.

**Second reader.** A script made its `TMPDIR` with `mkdir -m 700`, and Python's `TemporaryFile` could no longer be mapped there. A file that can never get a name is now private in any folder of `/tmp`. A named one there gives `ENODEV`, as on any mount.
