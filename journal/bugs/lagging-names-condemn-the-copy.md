# A names replica that lagged condemned a serving ledger

**How it showed.** A machine with a ledger and a names replica was cut off, and a lease ran out there. A copy of the ledger was admitted elsewhere, and paid. When the network returned,
that replica challenged the copy with the original's position. The copy marked itself as old, the original was refused as superseded, and only a rebind helped.

**Found by.** A tester of the fences, with a random load.

**Cause.** A server condemned its data at any challenge that it failed, even after its admission.

**Fix.** Once it is admitted, a server vouches to a replica for any position of an earlier incarnation. Every shard has been asked by then, so nobody was told of a commit that it lacks. A node's own position still condemns it.

**Test.** `AReplicaThatLagsDoesNotCondemnAServerThatWasAdmitted`, which failed without the fix. The tester's script passed 2 of 2. `NameServiceIsVouchedOnlyPositionsOnTheLineage` had its server admitted at once, and now holds that back.

**Cost.** By reading, where shards keep no positions, as beside nodes of release 0.1.0, a second replica can no longer stop an old copy that the first has admitted.

**Failed attempts.** Rejected: to leave such a challenge unanswered. That replica would not judge the server again, and might be the only one left.

**Second reader.** Had a command do the same. It had only attached to the original, and waited for a node. A command's position was [marked as unconfirmed](woken-node-condemns-the-copy.md) only once it began to save one.
It now is from its first call: `WhatItHasOnlyOpenedOnTheOriginalCondemnsNoCopy`, which failed before.

Another froze twelve commands of the three kinds of server on a cut-off machine, and woke them once copies had been admitted and written to. In two runs each succeeded on the copy or failed, and all three copies started again.
That reader found that the fix held only until the copy's next start. If the lagging replica was then up before the others, it still condemned the copy, in 3 of 3 runs, and in none of 2 in which no lease ran out.
So [a folder now remembers its admission](restarted-copy-forgets-its-admission.md).

**A second reader of the changed test.** Its old form fails against the fix. It had demanded that an admitted server condemn itself for a position of an earlier incarnation, which is the bug.
The new form makes the same assertions before the admission. It failed when the server was made to vouch before its admission, and when a failed challenge no longer condemned.
The new test beside it failed when a rival of the same incarnation was vouched for. On running sites under load, a backup was refused each time that it took its server's place.
