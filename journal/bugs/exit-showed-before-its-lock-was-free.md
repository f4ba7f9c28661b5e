# An exit showed before its lock was free

**How it showed.** While a storage server stalled, `/proc/PID/stat` showed a child as a zombie, and a host program then got `EWOULDBLOCK` for the child's lock. `waitpid` returned early too if the locked file was in flight in the child's own socket.

**Found by.** A tester of the clients and connectors.

**Cause.** `/proc` took a process with no threads for a zombie. A process's sockets closed last, and nobody waited for the releases which that began. Reading the code showed a third way: its children got their new parent, and their death signals, at once.

**Fix.** Until its exit is announced, a process shows as `D` and keeps its children. A socket with files in flight closes with the process's files, and the exit also waits for what its last channels release.

**Test.** The ways `Zombie` and `NewParent` in `releases_test.cc`, `Releases.AnExitAwaitsALockThatWasInFlightInItsSocket`, and `exit-shows-before-its-lock-is-free`.

**Cost.** None.

**Failed attempts.** None.
