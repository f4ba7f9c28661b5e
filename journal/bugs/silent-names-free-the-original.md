# A node whose link to the name service was silent went back to a replaced ledger

**How it showed.** A ledger hung with a transfer waiting, and a copy of it was admitted on another machine. The nodes' links to the name service dropped every packet. A command
paid the account's only 100 cents on the copy. The original woke, and confirmed the waiting transfer of the same cents. That happened in three runs of three.

**Found by.** A reader of [the earlier fix](woken-server-beside-its-copy.md), who tried to reproduce what it left open.

**Cause.** A node that has been asked about a copy stays away from the original until it hears of the admission, or has been in touch with the name service for 3 s.
An open link counted as in touch, though it carried nothing.

**Fix.** Only seconds in which a replica has spoken count.

**Test.** `OldCopies.ANodeThatCannotHearWhetherACopyWasAdmittedStaysAwayFromTheOriginal` fails without the fix. The case passed four runs of four with it.

**Cost.** After a refused copy, a node with a poor link to the name service stays away from the original for longer.

**Left by this fix.** A node that was never asked. Three scripts cut such a node off both ways, and none showed a second payment.
[Volume shards](../volume-shards.md) have since closed that, as a replaced server answers nobody. `ReplacedServer.AnOwnerThatWasNotAskedLeavesTheOriginalAlone` covers it.

**Second reader.** The case paid once in three runs of three. In one the name service was then started again, and the waiting transfer was refused at once for lack of funds.
A payer also ran beside a copy that was refused, once in each setting. It went back to the original after about 3 s, also with one of three names replicas frozen.
With the only replica frozen or dead, it waited for all 12 s of that, and went on 3 to 5 s after the replica's return. With no copy, a dead or frozen replica held up no call.
Each final balance matched the payer's count.
