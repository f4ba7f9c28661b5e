# A pinned server gives an error where its start is in doubt

**Problem.** The host's programs share a pinned server's files, and release 0.3.1 resolved several doubts in favour of going on. A script showed a wrong answer for each.
Sharing has to stay, because a personal site rests on it. So each doubt now ends in a refusal, a wait or `EIO`. The options that were not chosen were judged by reading, and no cost was timed.

## Another disk

Marks were looked up by the disk's identity, so that an operator could mount several in turn. Any disk that had never been marked therefore passed.

| Option | Verdict |
|---|---|
| Key the marks by path alone | A personal site would stop for a second USB stick, and forget the first one's mark. A site that had changed a disk under 0.3.1 would not start |
| **Keep each disk's marks, and bind a mount point to the disk that was last changed there** | Chosen. Old rows are bound at the first start that finds their disk mounted. Personal sites and disks in memory bind nothing |

## A disk whose top takes no mark

A second mark goes on the highest folder above the change that takes one, or into a hidden file if the file system has no attributes. The top's time remains a mark too, so all that was noticed before still is.
The host may remove or replace the marked folder. That is told from a snapshot by the times of change above it.

**What cannot be decided.** Take a snapshot from before that folder was made, mount it, and touch its top. Take the current disk, and remove that folder. Both disks have the same names and times, and the second is the host's right.
The same holds for a file that lies in the top folder itself, and on a personal site, where `rsync -X` may remove any mark.

## An edit that was undone

A write that a power cut lost, and one that the host has undone, leave the same bytes. Only the file's times differ. A missing edit now gives `EIO` if its file has changed since the server's death.
The time of change counts too, since `cp -p` puts the time of modification back. Cuts, allocations, modes and times follow the same rule.

The price is `EIO` for an edit that a crash interrupted, if the host then changed any part of its file, or if the files were copied without their times. Two tests had expected such a write to be made, and now expect the error.

A clock that is behind the last mark makes every verdict by time unknown. **What cannot be decided:** a clock that was set back by less than the outage only makes the outage look shorter, and no other clock outlasts a boot.

## A look-alike in a copy

| Option | Verdict |
|---|---|
| Tag each open file with an attribute | It changes the time of change of files that are only read, and marks all of a personal site's files. `cp -a` gives a look-alike the tag too |
| Keep a hash of all blocks up to date at each write | Exact, but each write would read what it replaces, and a large file would first have to be read whole |
| **Accept a file with no hash only if no folder above it was modified after the server ended** | Chosen. No name changes without its folder's time. It stores nothing new |

The price is `ESTALE` for such a file if the host changed any name above it between the server's end and its start in the copy, or if the copy kept no times.

**What is left.** A swap [during the last batch before the crash](bugs/moved-handle-reached-a-look-alike.md) is no newer than the server's own changes. A copy holds no inode numbers, so it equals a copy of the original file with other bytes in the middle. Only the hash of all blocks would tell.

## A copy that lacks a file

After a crash, the host adds a file, and a copy of the server's folder is cut short before that file. This copy equals, byte for byte, a whole copy of a folder to which the host added nothing, and that one must be served.
The server never saw or confirmed the file. If the original is in reach, the server compares the two. `copy-lacks-a-file-added-after-a-crash` stays a known issue.

## A shared mapping in an outage

The mapper's node used to look at the file itself, and went on if that showed no rewrite. It now always waits for the server, which is the only part that can know. This narrows **progress**, and deletes the guess.

## An equal append after a kill

[Times](time-of-death.md) cannot tell the server's append from the host's, if that came just before the kill. But the system call moves its descriptor's position, and a descriptor can outlive its process.

| Option | Verdict |
|---|---|
| Give the custodian each appending descriptor | It would close them late, so a program that had just been written could give `ETXTBSY`, and a disk could stay busy |
| **Keep the descriptor in a socket's queue during the call, and give the custodian that socket once** | Chosen. It costs three more system calls for each append, and wakes nobody. The custodian ends at once if the server dies with that queue empty |

Only a position of zero is used, as proof that the call wrote nothing. Any other is judged as before.

**What cannot be decided.** After a power cut, or if the custodian is killed too, [both histories leave the same disk](time-of-death.md#what-cannot-be-decided). An append that a start is redoing when it is killed again also goes by times alone.

## Stores through the host's mapping

Such a store sets the file's times only if its page has been synced since the last one. A copy now takes the file's status, and then has the server wait for the clock's next tick and sync the file. Any later store then shows.
The order matters: a store between an earlier sync and the status would hide all that follow it. It costs one call and one sync for each copy of over 1 MiB, and for each mounted program.

**What cannot be decided.** tmpfs never sets times for such stores, and in a growing file an append sets them too. More readings then only make a mix unlikely. A mapping of up to 1 MiB is a single `read`, which can mix versions on Linux too.

## Appends that are numbered by one `fstat`

A holder that was told a file's size used to be held to it only until its next append, for the sake of daemons that open a log in Python. No rule can tell the two apart, so the size now counts for as long as the lock.
That is affordable because a lock that the custodian has kept has no gap. Such a daemon ends only if the host appends to its log after a reboot or `perdure down`, before the server is back.

## Second reader

Six jobs made writes, cuts, appends, renames and changes of mode and time, and checked their files after each, while the server was killed or its disk lost power. The server ran as an ordinary user, and the host changed nothing.
In 91 crashes no byte was wrong and no append was lost or repeated, but 34 writes gave `EIO`, where 0.3.1 gave none. After [the fix](bugs/undone-write-was-made-again.md), 42 crashes gave none.

Three more faults were fixed: [a disk that could not be given up](bugs/old-snapshot-below-the-root.md), [a look-alike after `cp -r`](bugs/moved-handle-reached-a-look-alike.md), and [an equal append after a long outage](bugs/hosts-equal-append-passed-for-the-jobs.md).

The arguments for the touched snapshot, the clock, the copy that lacks a file, the append at a power cut and the stores on tmpfs were not refuted.
The look-alike is a matter of cost and not of proof, since a hash of all blocks would tell. Its window is also wider than was claimed, so it stays a known issue.

The moved scripts are unchanged. The four tests that were altered now ask for the new rules, and each still checks the file's bytes or the lock's loss.
One price was not listed: while a shared mapper's input waits for its server, a signal waits too if the mapper is in a call, and `kill` ends it but gives status 1 until that server answers.

A test that waits for the host to take a lock after a kill now needs `--lock-term`, since a lock has no term by default. With that, a holder still never acted on what the host had changed.
