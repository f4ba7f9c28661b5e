# What is left open in files, and why

All were found by reading the known limits. Each script is in `tests/known_issues/quick`, and passes with `CONTROL=1`. Three fixes were [built](#built-and-taken-out), and the other options were judged by reading.

| Script | Option | Verdict |
|---|---|---|
| `hosts-equal-append-passes-for-the-jobs` | More evidence | [None can tell](../time-of-death.md#what-cannot-be-decided). The same goes for a write that is undone, and a clock that is set back |
| `moved-handle-reaches-a-look-alike` | Tag each open file | Many copiers drop attributes, and then every handle would be stale |
| `kill-leaves-part-of-a-journal-write` | Refuse such a write, or return a short count | The first fails programs that work today. The second loses bytes for those that ignore the count |
| | Hide a write from readers until its last piece, and cut it off at a kill | This would work. It changes the log's format and what a stream's end means |
| `busy-file-cannot-be-mapped` | Go by the bytes alone | That is [how versions were mixed](copied-mapping-mixes-versions.md). An error is better |
| `hosts-commit-fails-a-reader` | Copy the file again at each lock | A process's connections share one lock, so the others would read their old copies under it. [That was solved later](hosts-commit-failed-a-reader.md) |
| `lost-disk-holds-up-a-listing` | Show the bare mount point | A program would take it for an empty disk. [The listing now has only its name](missing-disk-broke-a-listing.md) |
| `missing-page-holds-up-all-threads` | Block only that system call | Every access to a program's memory would have to be able to wait. A thread that touches the page itself was seen to hold up no other |

Three more are left as they are:

- A named pipe is refused in a folder of the host's that others may enter, since they would not see it. The process's report now says so.
- A batch that hangs in a system call is only logged. Ending the server would not free its disk.
- Late write errors remain only for processes that began under 0.1.0 or 0.2.0, whose logs must replay.

## Built and taken out

Each of these made its script pass. Each figure is from one run, on a busy host.

**A journal write in one step**, for `kill-leaves-part-of-a-journal-write`. The kernel appended all pieces without waiting for the log, so no signal could come between them.

- A write of 512 MiB took the node from 117 MiB of memory to 2.6 GiB, and its slowest answer to `perdure logs` from 0.07 s to 0.64 s. One program could so exhaust the node that all its neighbours need.
- The write was still not whole. The log commits it in records of about 1 MiB. The node was killed amid a write of 256 MiB and started again, and the process was then killed. In three runs the journal had 23, 45 and 97 MiB.

So only the change of format in the table would do.

**Fenced output**, for `holder-that-lost-its-lock-still-prints`. Each write to standard output first confirmed the process's locks, and had no fast path. Standard error was left open, for the report.
Two of the six tests in `test_lost_locks.py` failed. Their programs do as [the manual](../../docs/design/files.md#after-a-loss) says: they catch `EIO`, and print what has happened. That was refused too, and Python ended with status 120.
Nothing tells such a report from a result. Each line would also wait for the lock's server.

**A size that counts for good**, for `appends-numbered-by-one-fstat-repeat-a-number`. An append no longer cleared `has_told_size`.
A Python daemon with a lock on its pid file and a log from `open("log", "a")` then never went on, after one kill of its server and one line that the host added to the log. Without the change it went on.
`Holder.ThatOnlyAppendsToAFileLetsItGrow` failed too. The daemon makes the same calls as the program that numbers its records, so no rule can serve both.
