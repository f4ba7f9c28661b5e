# A renewal gave no notice after its server had moved

**How it showed.** A drain moved a ledger. Over ten seconds later a `--parallel` holder renewed with 1.1 s left, waited 3 s for its checkpoint, and got `ENOLCK`. So did an ordinary holder whose log stalled, after a move or a restart of the server.

**Found by.** A tester of the core.

**Cause.** A node dialled a server only for calls and settles. A renewal that waits for its process's commit is neither, so with no link its [notice](../notices-of-renewals.md) was never sent. Any other caller on the node hid this.
Nor did a node test a link that carried only notices, so it kept sending them into one that had gone quiet.

**Fix.** Notices count as calls do: the node dials for them, pings a quiet link, and dials again or looks for a relay if that gets no answer.

**Test.** `GatedRenewal`, and the scripts `renewal-after-a-servers-move-gives-no-notice` and `parallel-holder-loses-its-lease-after-a-drain`.

**Cost.** A ping about every 3 s while a renewal waits in its node and the link is otherwise idle.

**Failed attempts.** None.
