# A serial caller's syncs waited for other nodes' rounds

**How it showed.** On four nodes with 1,000 patient calls a second, a program that made one transfer after another lost 8 to 26% of its rate to the [common slots](../slots.md), in three runs side by side.

**Found by.** A comparison with the build before the slots.

**Cause.** Its rounds left at once, but each node still held the sync until the slot's other rounds had come.

**Fix.** A busy node's packet says when its round could not wait for a slot. The next sync of each node that has that round does not wait either.
Four runs side by side, on a crowded machine, gave these transfers a second:

| Before the slots | With them | With the fix |
|--:|--:|--:|
| 223; 280; 146; 254 | 161; 257; 184; 194 | 198; 317; 194; 199 |

**Test.** `Traffic.NorDoesItsSyncWaitForTheRoundsOfPatientOnes`. With a round trip of 5 ms, a commit takes 7.4 ms without the fix, and 6.0 with it.

**Cost.** In the simulator, 0.6% more syncs under the heavy load of calls, and 10% more where every record has only 2 ms of patience.
