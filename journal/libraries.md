# Uploading libraries once, and reading them back as they are used

Each start of a Python planner with numpy and OR-Tools pinned 215 MB of files, and the site wrote 860 MiB, even 3 s after the same program had ended. Blobs that nothing names go after 2 s.

| Option | Outcome |
|---|---|
| Let such blobs linger in every replica's store | It needs a new flag on the wire, and a second queue of releases |
| Name them in a record of the log | That record would have to be written again at each trim |
| **Keep each shard's holds on them** | A hold already keeps a blob on the replicas, with no traffic. It ends with the shard's ownership, and a purge drops it |

At first each shard could keep an eighth of the free room, so the 32 shards of a node could take all but 1 GiB of a small disk. Each now keeps at most half of its share, and all together at most a third of what was free.

A file that the node has stored is now also offered without being read. If a replica has not taken the offer within 1 s, the bytes follow, in case the node's own copy has rotted.

| Four nodes, on a host with a load of over 100 | Written, MiB | The nodes' CPU time, s | Start, s |
|---|--:|--:|--:|
| Before | 852 to 857 | 2.2 to 3.4 | 2.3 to 3.6 |
| The first on another node, which copies the files into its memory | 189 to 207 | 1.1 to 1.4 | 1.9 to 2.5 |
| Repeated on a node | 1 | 0.8 to 1.0 | 1.4 to 1.6 |

## Remembering the host's answers

That start still asked about 1,200 questions of the host. The threads that looked the paths up took 30% of its CPU time, and each question cost two more switches between threads.

| How to know that an answer still holds | Verdict |
|---|---|
| Trust it for a few seconds | A program that is started just after `pip install` would miss the new module |
| One `stat` of the file | It does not show a change to a parent's rights, a new file where there was none, or that a folder has become a site's |
| A `stat` of each folder on the way | That is most of the look-up again, and it may wait for a disk on the node's loop |
| inotify on each folder and file | It misses a store through a mapping, and a planner would take some 700 of the user's watches |
| **inotify on each folder, and one `stat` of the file that cannot block** | Events are queued before the change's own call returns, so one `poll` before each use is exact |

Each watch ends at its first event, so a busy folder costs its writers nothing, and spoils only the answers that pass through it.
The folders on the way to the site's secrets have watches too, and an answer holds only for the list of secrets that it was found with.
A file's pages are written back when it is remembered, which makes the next store through any mapping set its times. That does not work through an overlay, so a container's own files are not remembered.

| Five repeated starts of each, in turn, at a load of 110 on 32 cores | CPU time of the nodes and the program, ms | Their context switches |
|---|--:|--:|
| Before | 741 to 783 | 13,400 to 13,600 |
| Remembered | 428 to 643 | 8,700 to 9,500 |

Three more starts then took 0.71 to 0.76 s, and two before the change had taken 1.04 and 1.14. Over half of what is left is the program's own time, and the rest is mostly its 4,500 trips to the node.

## Restores

A restore read every file of under 32 MiB whole. It now pages in those of 4 MiB or more, which for that planner are five files of 79 MB in all.
Smaller ones are still read whole, since each lazy mapping costs every process some faults, and a whole file costs its node one read. A fleet of small C++ programs is therefore unchanged.

Two things had depended on a file being whole. Its code is scanned when it is mapped, so the checkpoint now carries the result. And `rdrand` was not patched in a lazy file, so a replay would have differed from the first run. Files of under 32 MiB are now patched either way.

With that, and with its hot pages left out, a sleeping planner's restore took 175 ms where it had taken 592, in one run each on a busy host.
The gain in time has not been measured by itself, or on a quiet machine. Nor has that of passing on `MADV_HUGEPAGE`, which cut numpy's faults to a tenth in a prototype.

## Not built

- **A read-only `open` with no commit.** The open's commit records the hold that keeps a removed file readable. Were it only in the server's memory, a power cut and then another process's `unlink` would fail a reader that has been told of success.
  It needs a rule by which a server erases nothing that an unrecorded open may hold, and a model of that.
- **Quicker large reads.** One profile showed no single cause: the bytes are copied at over a dozen places on their way from the server to four logs. Runs at a load of about 100 read 46 to 106 MB/s.
- **A forked child that pages in from its parent's blobs.** A pool is usually forked just after its heap is built, when few of those pages are saved yet.
- **A cache of mapped snapshots on the node's disk.** It needs checksums, a share of the disk, and a way for a purge to empty it.
