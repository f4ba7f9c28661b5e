# Proving who made a change of names

**Problem.** A change and its record are two steps. If the server dies between them, and the names look right at the start, either it made the change or another program
made the same one. [Clocks decided that](bugs/equal-removal-taken-for-own.md), and two programs could both be told that they had removed one file. A root that came back as an old snapshot was served too.

| Option | Verdict |
|---|---|
| `EIO` for any change that looks made and has no note | Always true, but it fails calls at every plain power cut |
| A marker that the journal keeps in order, set before and after each call, and `EIO` between the two | Exact outside that window. A probe found 4 of 200 cuts under a busy renamer within it, and a kill takes effect precisely there |
| Rename in two steps, through a hidden name | Exact. But the file has neither name in between, and for the whole outage after a crash there. Not built |
| Link the new name, and then remove the old | Two programs that claim one file by renaming it could both win. Not built |
| Within the window, compare the file's time of change with the marker's | Right for plain crashes. File times tick in milliseconds, and a program that reacts to the kill is that quick |
| **Markers, a hidden name where that is harmless, and a witness for the rest** | Chosen |

**The witness.** Nothing that a process stores before or after a system call shows whether a kill let it run. But the call's own path can. Linux sets a link's time of access as it follows it, so
the server resets that time, and renames to `witness/NAME`. The link leads to one of the server's descriptors, so it dangles for any program that copies the folder. It fails only with `noatime`. Times then decide,
within 20 ms. A witness in `/run` would cover those mounts too, and was not built. Times also decide if a journal ends inside the call, and there a reboot separates the two programs.

**A removal** renames the file to a hidden name, marks that, and unlinks it. That needs no witness and no time, which matters since SQLite commits by one.

**The marker is an attribute,** and not a file in the root. `git clean` or `rsync --delete` would remove a file, so its absence could not be refused, and a snapshot from before the first start would pass.
It has a bit for each change of the batch. So one that failed is not taken for made by the marks of the next, and no commit is needed between them. Disks below the root get none, to leave nothing on them.

**Without an ordered journal** (btrfs, ZFS, ext4 with none) a sync around each mark would have cost two more for each change, on the loop, and made the window as long as a sync. The unsynced file `attempts` is used instead.
It is told of a batch before the commit. If a start finds that, the cache almost surely survived, even in a new mount namespace or on a kernel before 6.8, whose mounts have no lasting numbers. If not, it was a power cut, and times decide.

**Mistakes.**

- A marker that a power cut took before it was ever synced counted as no marker, and the notes on another disk were believed. Its absence proves that nothing was tried.
- An `fsync` of a file need not commit the journal, so it does not cover the marker. The root is synced beside the file, or a plain power cut would look like a snapshot.

**Cost.** For each change of names: two writes to `attempts`, two to the marker, and either a rename or a reset of the witness. None is synced. Making a folder no longer syncs on the loop.

**A second reading** found that `ls -l` or a backup of the server's folder sets the witness's time too. If the server had died just before its call, the host's equal rename then passed for its own.
A bound on that time would have failed a server that was only slow. So a second link, which no call follows, shows that a program has read them, and times then decide.

## The witness and a dying main thread

In 2 of about 900 kills, a rename that the server had not made was answered with success after the host made the equal one, so the witness had
said "entered" falsely. A likely cause: the link led through `/proc/self/fd`, which is empty once the main thread has ended, as a probe confirms.
It now leads through `/proc/thread-self`. The kills were not repeated for callers without a lock, so this is not shown to be the whole cause.

The bounds of 20 ms and 2 s have since given way to [the time of the server's death](time-of-death.md), which also covers appends and copies.
