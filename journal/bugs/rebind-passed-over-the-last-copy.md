# A rebind passed over the last copy

**How it showed.** Three of four disks were lost. After `shard accept-loss`, `server rebind` started a ledger empty, though the fourth had a sound copy.
If that copy had one bad block, every rebind failed. And `server back-up` failed whenever it picked a copy with a bad block.

**Found by.** An outside tester of replicated servers.

**Cause.** The command took only a copy that was called whole, from one source, and had no remedy for damage. It took any refusal to mean that the node had no copy.
The survivor was no longer called whole because the new owner, which had no copy, had trimmed the log before the survivor rejoined.

**Fix.** Each node says what it has, and a copy that is only behind or damaged counts. The command takes the one with most records, mends its blocks from all nodes,
and lists as lost those that none has. It tries the next if that fails, and waits up to 40 s for copies that are mending themselves.
A server starts empty only if every node says that it has nothing. After a loss, the log keeps up to 16 MiB of records until the rebind.
A copy that finds itself behind flushes first, so that its rows agree with its objects.

**Test.** Two in `test_damaged_copies.py`, and `ReplicatedVolumes.AfterAnAcceptedLossTheLogWaitsForALastCopyOnAnotherNode`.

**Cost.** The service is `copies/2`. If a copy crashed between two flushes and is behind the log, the blocks that it wrote since the last are listed as lost.

**Failed attempts.** None. `accept-loss` still chooses its survivor by the log alone, since the copy need not be on the same node.
