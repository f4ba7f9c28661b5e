# A shared mapping showed old bytes just after a host's write

**How it showed.** A program on a pinned server's host rewrote a mapped file in place, and then told the mapper over TCP. For up to a second the mapping had the old bytes, and raised no `SIGBUS`.

**Found by.** A reading of the known limits.

**Cause.** The server [looks for such changes](../shared-mappings.md) each second, and before it answers the mapper. Nothing made a socket wait for that.

**Fix.** The mapper's node holds back each input, and each answer from elsewhere, until the server has looked (`process/calls/mapping_check.h`). The end of the mapping then comes first. Nothing new is logged.

**Test.** `test_no_news_of_the_hosts_write_overtakes_the_end_of_a_shared_mapping`.

**Cost.** A round trip for each input, only for a process with a shared mapping on a pinned server. Inputs that come together share one.
Still open: a server that is down is promised to delay only its own calls, so it is not waited for, and a write in that time shows only once it is back. An operator's signal and the clock are not held back either.

**Failed attempts.** Judged by reading:

| Option | Verdict |
|---|---|
| A read lease, so that the writer's `open` waits | The server cannot tell a rewrite from a `touch` or an append, so it would end the mapping at each. A lease is refused while a writer has the file open, and there is none while the server is down |
| `inotify` | It would shorten the second to a race, and misses stores through a mapping |

## While the server is down

Each look now also gives the files' paths and times. If the server is away and the node has the very same file, the node compares them itself. If they differ, the input waits for the server.
The test's second case failed without that. It costs one look at each `mmap`, and a `touch` in an outage holds the mapper up.

At first any change since the last look counted. A tester showed that an append or a link before the crash then stalled calls to a ledger. Growth and links no longer count, and the node asks for a new look within a second of a `touch`.

Still open: a rewrite that makes the file longer, a node on another machine, or one that resumed the process in the outage. It could only wait always, which breaks the promise that an absent server delays only its own calls.

After 0.3.1 it does [wait always](../errors-in-doubt.md#a-shared-mapping-in-an-outage), and the promise says so. `mapping-misses-a-write-in-an-outage` failed before that.
