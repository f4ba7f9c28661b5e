# A waiter that handled signals never got its lock

**How it showed.** Of four workers at one `flock`, the one with a timer of 0.1 s got no turn in 12 s. The others got 39 each.

**Found by.** A tester of release 0.4.0.

**Cause.** Each signal cancelled its wait, and the next joined the back of the line. Since release 0.4.0 no blocking request can pass that line.

**Fix.** The server keeps each owner's place until it locks, unlocks or closes (`lock_places.h`). A waiter that is woken gives its turn to an older one. An owner also counts as waiting for 50 ms after a refusal, so that a very fast timer does not starve it.

**Test.** Three tests of `LockLine`, and `signalled-waiter-never-gets-its-lock`.

**Cost.** An owner that gave up a wait and keeps its file open goes first at its next wait.

**Failed attempts.** Keeping the wait's call in the kernel was dropped unbuilt. After `EINTR`, as in Python, the kernel cannot know whether the program will wait again, and a wait that lingers would cause false `EDEADLK`s.
