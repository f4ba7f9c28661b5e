# A copy that failed at its last step left the original with no calls

**How it showed.** By reading, and then in the simulator. A copy of a running server passed its check, so the nodes fenced the original for good. The original then
reported a commit that the copy lacked, and the copy was refused. Both folders were sound, and calls waited until an operator restarted the original, twice: its first
restart took the copy's incarnation, and was refused as its rival.

**Cause.** A marked fence is never dropped, since another names replica may have admitted the copy. Only a later incarnation gets past it, and nothing told the original.

**Fix.** A node whose marked fence has had no news for 5 s, while its table lists an earlier incarnation as running, orders that server to restart. The server ends in
order, and starts incarnations until one is above the fence. It registers only that one. No rule of admission changes: this is what the operator did, and the models already allow any restart.

| Option | Why not |
|---|---|
| The names replica that refuses the copy tells the original | The original may be registered with other replicas. And a replica that dies with the copy, as on one machine, tells nobody. Only the nodes keep the fence |
| Drop the fence when the copy is refused | A second replica may be admitting it |
| Jump straight to the incarnation above the fence | Several checks count on each incarnation taking one position |

**Test.** `RestartOrders.*`, and `test_a_server_restarts_past_a_copy_that_was_never_admitted`.
