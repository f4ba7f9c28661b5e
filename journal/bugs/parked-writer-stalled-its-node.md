# A writer that waited for room stalled its whole node

**How it showed.** `dd` wrote to a pinned storage server whose disk filled. Another process on its node read a file 41 times and then hung, so its `rm` never made room.

**Found by.** A tester of release 0.4.0.

**Cause.** A parked call gave its credit back, but those behind it on its handle did not. Credit returns only in the order of messages, so the connection never got any more.

**Fix.** The calls behind a parked one give their credit back too, up to 256 MiB of them for the server. Each process is already limited to 64 MiB of calls.

**Test.** `Hooks.CallsBehindAParkedOneHoldUpNoOtherProcessOfTheirNode`, and the script `waiting-writer-stalls-its-whole-node`.

**Cost.** A server may hold that much more, and each batch goes through those calls. Past the limit they keep their credit as before.

**Failed attempts.** None. Returning credit out of order would still leave settles unconfirmed, and the writer with seven eighths of the credit.
