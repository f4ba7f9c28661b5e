# `node retire` gave up a server's last copy

**How it showed.** After `shard accept-loss`, and before the rebind, the survivor was retired. The command said that it "holds nothing now". Once it was removed, the rebind started the server empty.

**Found by.** An outside tester of the core.

**Cause.** A change of members waits only for the copies of servers that are in service. The survivor kept its copy, but nothing told the operator.

**Fix.** On a site that has accepted a loss, `node retire` asks every node for its copy of each server that is not in service, even one that the log has forgotten.
It fails if the leaver's is the best, and says to rebind first. It looks before the move and after it.

**Test.** `test_a_rebind_finds_a_copy_that_the_shards_log_has_forgotten` failed before.

**Cost.** One request to each node for each such server, and for each pinned one.

**Failed attempts.** Making the change of members wait for such copies was dropped unbuilt. A copy that is behind the log cannot seed another, so the shard would keep one replica until the rebind. Nor would that cover a forgotten volume.
