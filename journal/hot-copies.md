# Telling a hot copy from its original

**The problem.** A running site was copied folder by folder, and the copy was started. On 16 nodes, with one folder copied a second late,
[two jobs were paid twice](bugs/server-ahead-of-the-logs.md) in 4 of 7 runs. The store survives one old disk in a shard, and here every disk was old.
Each guard that compares logs had failed, because a set of old logs looks just like the logs after a power cut.

**The idea.** The logs look alike, but the files do not. A copy's files are new files. So a node keeps an empty file in its folder while it runs,
named after that file's own time of birth. If the file is there and its name is wrong, the folder is a **hot copy**: one of a node that had not been stopped.

## What marks a file as the original

These were weighed by what Linux promises. Only the chosen one was built.

| Option | Verdict |
|---|---|
| Device number | It changes with a reboot, so a plain power cut could stop a site |
| Inode number | ext4 gives a removed folder's numbers to the copy that replaces it, and FAT and some FUSE file systems change them at each mount |
| File handle | Overlayfs usually has none, and FUSE does not promise that one lasts |
| Change time | `chown -R` and a backup of hard links change it |
| **Time of birth** | **Chosen.** No system call sets it, and a rename keeps it. Where there is none, the guard is off, so it never refuses on a guess |

The mark is not synced, so a restart waits for no disk. A power cut may lose it, but a copy that is made after that is of a node that no longer runs.

## What a hot copy may do

| Option | Verdict |
|---|---|
| Refuse to start | One old disk must catch up unaided, as it always has |
| Empty it | A crashed site that is moved whole has nothing but hot copies |
| **Keep its logs, but count it as a disk that was lost** | **Chosen.** A replica that was wiped, is half refilled and restarts is in that state already. So the protocol has no new rule: this is `proof_whole` of `models/shard_log.pml` |

So two hot copies among four members now catch up from the two originals, where two old disks and a laggard could outvote the data.
With fewer originals the shard waits, `up` and `status` name the folders, and `perdure shard vouch` accepts the risk. Unlike `accept-loss`, that begins no new era,
so no server needs a rebind. The cost is that command, once, for whoever moves a crashed site to another disk.

## Pinned servers

The first plan also refused a pinned server's hot copy until a rebind. That is needless, and does harm. While the nodes are originals, their log has every
position that a client saw, so an old copy is refused and none can be ahead. The gap of 250 ms opens only when the nodes' logs go back, which now takes the operator's word.
And a rebind makes every handle stale, whereas moving a dead machine's server loses nothing today.

## What it cannot see

The first two are now found by [the stamps that peers have seen](old-disks.md).

- A snapshot of a block device, a file system or a virtual machine keeps times of birth. So does a copy made of hard links, or one that is written over the files of the same run.
- Nodes that are stopped, copied and started one at a time leave copies of several instants, and none is hot. Counting those as hot would stop every site that systemd had stopped machine by machine.
- Releases 0.1.0 and 0.2.0 left no mark.
