# Two processes each missed the other's write

**How it showed.** Each of two processes was part-way through the other's file, set a flag in its own, and then read the other's flag. Both found it unset, in 20 rounds of 20. No order of the four calls allows that.

**Found by.** A tester of release 0.4.0.

**Cause.** Bytes that were read ahead outlasted the process's own write to another file of the same server. So the later read took effect before that write.

**Fix.** Any write to a mount drops them.

**Test.** `ReadAhead.SoDoesAWriteToAnotherFile` and `read-ahead-misses-both-writes`.

**Cost.** A loop that reads one file of a mount and writes another gets neither read-ahead nor gathered writes, and pays two round trips for each block, as a copy between two servers already did.
On a busy 32-core machine with a pinned server, `sed`, `awk`, `tr`, `tar` and `dd bs=4k` each took 10.5 s for 16 MiB, against 0.8 to 1.3 s on release 0.4.0. `dd bs=512` took 43 s for 4 MB, against 0.6 s.
`cp`, `cat` and `gzip` use large blocks, and were no slower. Each figure is the better of two runs, and the load differed between the releases.

**Failed attempts.** Two cheaper rules were rejected on paper. To keep the bytes while a burst is unsent still puts the read before the write. To have the write's answer say whether the file that is being read has changed comes too late for a write that has returned early.
A lease on the file that is being read would be right on a replicated server. A pinned one cannot hold back the host's writers.

## Trying to win the speed back

The plan was for a write's reply to say whether the file that is being read has changed. That saves a block's read, but the write must then be answered before the next read returns.
So its best case was measured first, as a loop of lone writes. This is 1,000 blocks of 4 KiB on a pinned server with a real disk, in three rounds on a busy 32-core machine.

| Loop | Seconds |
|---|--:|
| Read a block, write a block, as now | 9.0; 5.6; 5.1 |
| Lone writes only, which is the plan's best case | 6.2; 5.6; 5.9 |
| Lone reads only | 0.10; 0.11 |
| Writes in a burst | 0.12; 0.09 |

The reads are 2% of the time, so the plan was dropped. What the fix took away is the burst: each write now waits for the log's sync and the server's.

No rule of the reader's alone can give the burst back. If a read returns while an earlier write has not landed, another program can change those bytes, look at the destination, and find the write missing. So that program must wait, or the read must be undone.

| Way | Why it was not built |
|---|---|
| A lease on the source, until the burst has landed | It must outlast a crash of the reader's node, so writers would wait for a process that is down. A pinned server cannot hold back a host program that has the file open |
| Refuse the burst if the source has changed, and end the process | That is consistent, but `tar` of a folder that is in use would be killed |
| The same, but run the process again from the first such read | That is right, and costs others nothing. It needs a log that can be cut back, and call numbers that can be used again |
| A larger `st_blksize` | A mount already gives 128 KiB, and the C library's buffers stop at 8 KiB |

`cat FILE | sed ... > OUT` reads in large blocks, so it keeps its bursts.
