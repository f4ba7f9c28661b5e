# A killed process paid after its ledger had restarted

**How it showed.** A node froze with a transfer waiting for a ledger that was down. The shard failed over, the ledger returned, and `kill` gave 0. The ledger restarted, the old node woke, and the payment was made.

**Found by.** A tester of the core's promises.

**Cause.** The farewell raised the shard's fence, but changed nothing else, so nothing was committed and the restart forgot the fence. With `audit = true` its row hid the fault.

**Fix.** A batch that ends a process is committed if its shard's fence is unsaved. The position rises with it, so an earlier copy is refused.

**Test.** `Records.SoIsOneWhoseFarewellChangedNothing`, which failed without the fix. So did the tester's case, which now passes.

**Cost.** At most one sync for each shard, after a failover or a new connection. A server that cannot commit at all answers no such farewell until it can.

**Failed attempts.** The first test passed without the fix, since the kit's test servers keep an audit.

**Second reader.** The tester's case passed. With a ledger whose disk took no more transfers and a Redis past its `maxmemory`, `kill` of a writer after a crash of the site gave 0, and reads went on.
Kills and readers on full disks of all three servers fared as before the fix.
