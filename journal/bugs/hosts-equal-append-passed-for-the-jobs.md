# The host's equal append passed for a job's

**How it showed.** The host appended a line just as a pinned server was about to append the same one, and the server was killed. The job was told of success, and the file had the line once.

**Found by.** A reading of the known limits.

**Cause.** The host's append was older than the server's death, so its time fitted the server's own.

**Fix.** The appending descriptor outlives the server, and its position shows that the call never ran. See [the decision](../errors-in-doubt.md#an-equal-append-after-a-kill).

**Tests.** `hosts-equal-append-passes-for-the-jobs`, which failed before, and `append-that-a-kill-follows-is-made-once` for the other side of the call.

**Second reader.** The custodian dropped the descriptor after 30 s, so the fault came back after a longer outage. It now keeps it until the next start or `perdure down`, as it does a lock.
`hosts-equal-append-passes-after-a-long-outage` failed without that.
