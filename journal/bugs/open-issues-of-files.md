# What is left open in files, and why

All were found by reading the known limits. Each script is in `tests/known_issues/quick`, and passes with `CONTROL=1`. The options were judged by reading, and none was built.

| Script | Option | Verdict |
|---|---|---|
| `appends-numbered-by-one-fstat-repeat-a-number` | Count the size for good | The C library makes the same calls for any log. A daemon that shares one would fail after each `down` |
| `hosts-equal-append-passes-for-the-jobs` | More evidence | [None can tell](../time-of-death.md#what-cannot-be-decided). The same goes for a write that is undone, and a clock that is set back |
| `moved-handle-reaches-a-look-alike` | Tag each open file | Many copiers drop attributes, and then every handle would be stale |
| `holder-that-lost-its-lock-still-prints` | Fence output | The program could not report its `EIO`, and each line would wait for the lock's server |
| `kill-leaves-part-of-a-journal-write` | Refuse such a write, or return a short count | The first fails programs that work today. The second loses bytes for those that ignore the count |
| | Hide a write from readers until its last piece, and cut it off at a kill | This would work. It changes the log's format and what a stream's end means |
| `busy-file-cannot-be-mapped` | Go by the bytes alone | That is [how versions were mixed](copied-mapping-mixes-versions.md). An error is better |
| `hosts-commit-fails-a-reader` | Copy the file again at each lock | A process's connections share one lock, so the others would read their old copies under it. A mount has no such limit |
| `lost-disk-holds-up-a-listing` | Show the bare mount point | A program would take it for an empty disk. The server's log names the way out |
| `missing-page-holds-up-all-threads` | Block only that system call | Every access to a program's memory would have to be able to wait. A thread that touches the page itself was seen to hold up no other |

Three more are left as they are:

- A named pipe is refused in a folder of the host's that others may enter, since they would not see it.
- A batch that hangs in a system call is only logged. Ending the server would not free its disk.
- Late write errors remain only for processes that began under 0.1.0 or 0.2.0, whose logs must replay.
