# A child that died of a signal held up its parent on other mounts

**How it showed.** A child wrote to a mount whose server was down, and aborted. Its parent stood still on a mount of a healthy server.

**Found by.** A second reader of [the fix for an absent server](absent-server-stalls-other-mount.md).

**Cause.** A death closed the child's pipes and locks at once, so others could know of its writes, and had to wait for them. Only an exit first
waited for those. And `abort` signals its own process, which counted as telling others.

**Fix.** A fatal signal puts the thread into `exit_group`, with the signal as its status, if the process has writes that nobody knows of. A signal to
oneself tells nobody, unless it stops the process. An operator's `kill` does not wait.

**Test.** `WriteBehind.ADeathWithAWriteToAnAbsentServerHoldsUpNobodyElse` and `AKilledChildClosesNoPipeBeforeItsWritesAreAnswered`.

**Cost.** Such a child keeps its pipes, locks and memory until the server answers, as one that exits does.

**Failed attempts.** None.

**Second reader.** Nine children wrote to an absent server, and then aborted, faulted or were killed: asleep, spinning, stopped, with threads, in a `read`, in a `dequeue`, or twice.
The queue kept a later message. After a checkpoint and a crash of the node, each status was its first signal's and each write had landed once, also with `--parallel`.
The parent was not tried on a second mount.
