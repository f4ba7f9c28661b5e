# A slow read was repeated for ever

**How it showed.** A listing that took its server 8 s never came back while any process held a lock there.

**Found by.** The review of release 0.1.0.

**Cause.** It ran on the loop, which missed the node's pings, so the node dropped the link and sent the call again. A batch that follows a
slow one runs on a worker, but the lock's tick came between, and was quick.

**Fix.** After a batch of over a second, none runs on the loop for a minute.

**Test.** `SlowCalls.OneThatStalledTheLoopDoesNotAgainAfterAQuickOne`.

**Cost.** In that minute each batch pays for a change of threads. That was not measured.

**Second reader.** Ran the original case again, which passed, and tried nothing new.
