# The dashboard's "stuck for" began again at each move

**How it showed.** A process that had waited for minutes showed seconds after a failover.

**Found by.** A trial of the dashboard in a browser.

**Cause.** A node times a call from the start of the process's present life.

**Fix.** The dashboard remembers each wait, and joins it to one with the same cause and server that begins just after a resume. To log when each call began would cost every call, so `ps` still starts again.

**Tests.** `StuckTimesTest`, which has no real move in it.
