# A killed process paid later

**How it showed.** A link lost packets under a transfer. `kill` gave 0, the ledger showed no payment, and then the payment arrived.

**Found by.** The review of release 0.1.0.

**Cause.** `kill` answered when the process's end was committed, with its write still on the way.

**Fix.** If a process is ended without the answers to its writes, `kill` and `run --replace` wait until its servers have answered its farewell, behind which no earlier write can run.
After about 10 s they fail, name the server, and can be repeated.

**Test.** `test_kill_does_not_succeed_while_a_write_may_yet_take_effect`.

**Cost.** While a server that a process has written to is away, `kill` ends the process but gives 1. That holds for a paused or parked one too, even with no write under way.

**Second reader.** No payment followed any of 77 kills that gave 0, while nodes and the ledger were killed or frozen.
With the ledger away `kill` gave 1 after 10 s, and 0 once the ledger was rebound or retired.
