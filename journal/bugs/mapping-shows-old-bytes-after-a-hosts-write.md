# A shared mapping shows old bytes just after a host's write

This is open.

**How it shows.** A program on a pinned server's host rewrites a mapped file in place, and then tells the mapper over TCP. For up to a second the mapping has the old bytes, and raises no `SIGBUS`.

**Found by.** A reading of the known limits.

**Cause.** The server [looks for such changes](../shared-mappings.md) each second, and before it answers the mapper. Nothing makes a socket wait for that.

**Why it stays.** Either the writer or the mapper must wait for the server. These were judged by reading, and none was built.

| Option | Verdict |
|---|---|
| A read lease, so that the writer's `open` waits | The server cannot tell a rewrite from a `touch` or an append, so it would end the mapping at each. A lease is refused while a writer has the file open, and there is none while the server is down |
| The mapper asks the server after each input | Every read of a socket or queue would cost a round trip, and would wait while that server is down. A server that is down is promised to delay only its own calls |
| `inotify` | It would shorten the second to a race, and misses stores through a mapping |

Replace a mapped file by renaming a new one over it.
