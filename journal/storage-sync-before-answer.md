# The storage server syncs a file before it answers

**Problem.** A write was answered once its intent was in the log, and its file was synced about a second later. So a start had to redo answered
edits, in files that other programs may have changed meanwhile. After a power cut, "the write was lost" and "it landed, and the host undid it" can leave
the same bytes and any times. One needs a redo and the other forbids it. [The rules that guessed](storage-redo.md) grew to over 1,000 lines, and still failed on a running site:

- A `touch` between a power cut and the start dropped a confirmed write.
- An open file that the host emptied was filled again.
- Reserving room gave a file a time that no intent explained, so it was stale after a move.
- `fsync` skipped a file that only the host had written to.

| Option | Syncs in a row | Verdict |
|---|--:|---|
| More rules about times | 1 | Times do not say who wrote. Each rule had bred the next bug |
| Keep other programs out | 1 | Nothing does that while the server is down, and the files are meant to be shared |
| Write and sync first, then commit the record, with no intent | 2 | After a crash between the two, others can read and replace the bytes before the call comes again and is made twice. Not built |
| Answer after the file's sync, and let a marker that is synced with it stand for the drop | 2 | The marker can reach the disk without the bytes. Waiting for the bytes first makes it right only where the journal is ordered. Under load the last commit is shared anyway. Not built, but it would help a lone writer |
| Redo an edit only when its caller asks again | 2 | Others must then wait for that caller, or see the edit twice. Not built |
| **Commit, apply, sync the file, commit the drop, answer** | 3 | Chosen. It is what changes of names did already |

**Each file is synced alone,** by a pool of up to 64 threads. Rounds over all files were not kept, since one large or slow file would hold up every writer's answer.
Edits of one file that come during its sync share the next.

**Unanswered edits never overlap.** A second edit of the same bytes waits for the first's answer. So a start can judge each alone, by a hash of each sector that it replaces,
where the old log held the replaced bytes themselves. A truncation waits for the whole file, and later appends queue behind it so that it is not starved.

**A start could simply make every unanswered edit,** since its call is still open. But a busy writer nearly always has one at a kill, and the host may have seen it and
rewritten the file hours before the start. So the edit is made only if its place holds old or new bytes. Otherwise the caller gets `EIO`, or success if the cache shows that it had landed.

**Room is reserved after the commit,** and only for a write that spans blocks. A failure corrects the held outcome. Short counts were not added: every client takes success to mean all the bytes.

**Mistakes.**

- The first version asked every waiting call for its edit's state, and a wait for a lock keeps something else there. The unit tests of the server alone did not show that.
- A file's time after the server's last mark was taken for the host's write in the outage. It can also be from before the edit was logged, so the times that the edits found are left out.
- Answered edits in the log had been what told a moved file from another of the same size and second. The digest of a file's ends is now kept at each answer, and not only at a clean stop.
- The conformance suite sent a write and one with a gap on the same handle, and expected one batch. A server that holds its answer runs the second later. It now uses two handles.

**Cost.** These are single runs on 32 cores with a load of 100 to 150, so they show only the order of things. They compare whole releases.

| The lab's `slow-disk` at `tiny`, on disks in memory behind its slow drive | 0.2.0 | With this |
|---|--:|--:|
| Verdict | passed | passed |
| A call's median and p99, in ms | 4.6, 24 | 5.9, 30 |
| The survivors' p99 during the fault, in s | 5.2 | 6.6 |
| The servers' CPU for a call, in µs | 374 | 552 |

On a real disk, `tools/benchmark/writes.py` made 481 writes of 100 bytes a second from one thread, 1,898 from 16 threads with a file each, and 112 of 1 MiB.
A handle has one write at a time, so threads that share an open file gain nothing.

**Crashes alone.** Seven processes made every kind of change, one of them through SQLite, and checked their own results. None saw an error or a wrong byte in 498 kills and power cuts of the server, on loop disks:
117 on ext4, 116 with only the root on ext4, 109 on XFS, and 156 kills with `noatime`.

**A second reader's runs** used six processes: four that check random calls against a model, two of them under a lock, and two SQLite writers. The server's folder, its root and a folder below that were on one, two or three loop disks of ext4 or XFS.
A power cut was a shutdown of those file systems, with or without the journal. About four crashes in ten were followed by a second, 10 to 120 ms into the start.

| Run | Crashes, and second ones | Wrong bytes, `EIO` or lost locks |
|---|--:|--:|
| Kills and power cuts alone | 923, 368 | 0 |
| A kill, and then `cp -a` of the server's folder | 57, 23 | 0 |
| The root's disk, or the server's own, often nearly full | 165, 67 | 0. Calls failed only for lack of room |
| The host appends to a log of two durable writers in each outage | 149, 65 | 0. Each line was there once |
| Release 0.2.0 is killed or loses power under this load, and this one starts | 9, 0 | 0 |
