# A command that had given up paid 10 s after its end

**How it showed.** Packets to a ledger were dropped for 16 s, and `ledger transfer` gave up. The operator found no entry and repeated it. Then the first copy arrived too.

**Found by.** A tester of the core promises.

**Cause.** The kernel goes on sending what a closed socket holds, for up to 30 s, also once its process has ended.

**Fix.** Each dialled socket has `SO_LINGER` 0, so a process that dies leaves nothing to send. An orderly close lifts that, unless the kernel is already retransmitting or probing.

**Test.** `DialledSocket.*`. The tester's case, which drops the packets, failed before and passes now. Without `SO_LINGER` the first two unit tests fail. The second also fails if every close lifts it, and the third if none does.

**Cost.** Two system calls at each close, and one at each dial. The peers of a part that is killed get a reset in place of an end.
A write that has reached a frozen server, or is held in the network, could still be applied late: see below.

**Failed attempts.** None.

**Second reader.** Counted the resets of 70 commands that ended in order, among them `run`, `ledger transfer` and `queue dequeue`: there were none,
and no message stayed taken. Programs' own sockets are not dialled by this code. Under load with kills and dropped packets no command paid twice. The
late transfer itself was not tried again.

## A write that had reached a frozen server

An outside tester froze a ledger as `ledger transfer` sent its write. The command gave up, and the ledger paid when it woke.

A command's write now has [a deadline](lost-lock-still-pays.md) by the server's clock, and the command gives up only after that. One that comes too late while the command still waits is sent again with a longer one.
So once a command has ended and the ledger answers, `ledger entries` shows for good whether it paid. `Deadlines.ACommandsWriteDoesNotRunOnceItsLifeIsOver` tests it.
