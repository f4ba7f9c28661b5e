# Two processes deadlocked on record locks

**How it showed.** Two durable processes took two `lockf` locks on a mount in opposite orders, and both waited for ever. Linux gives one `EDEADLK`.

**Found by.** The review of release 0.1.0.

**Cause.** Only an image looked for circles, among its own processes. The server knew no waiters.

**Fix.** A wait carries its process's number. The server keeps the waits in memory, each for as long as the kit holds its call, and refuses
the one that would close a circle. As in Linux, `flock` is left alone.

**Tests.** `Deadlock.*`.

**Cost.** One query for each holder on the chain, at each wait. A circle that spans two servers, or a program of the host, is still not found.

**Second reader.** Compared eight programs with Linux: two upgrades of a shared lock, circles of three through a child, a child
that closes no circle, and waits that a signal, a kill or an `exec` had ended. Each got Linux's answer.

**Two victims.** About once in 13 runs under load, a parent and its child both got `EDEADLK`. Their kernel refused the later wait, which had already left and reached the server first, so the server refused the other.
The server now leaves a circle within one durable process to its kernel. `Deadlock.ACircleWithinOneProcessIsLeftToItsKernel` failed without that.
