# `up --except` did not hold back a restored server

**How it showed.** On a site that had just been restored, `up --except ledger-0` gave 0, and the ledger served all the same.

**Found by.** A tester of release 0.4.0.

**Cause.** `up` knew a replicated server only by a mark in its folder. A restored or emptied folder has none, and one that holds a backup did not count.

**Fix.** For any server that may be replicated and has no mark, `up` asks the volume shards for its name, and stops what they have.

**Test.** `test_a_restored_server_can_be_held_back`, and the script `up-except-runs-a-restored-server`.

**Cost.** Such an `up` waits for the volume shards, even with `--no-wait`.
The server can still answer for a moment before the stop is logged. A command that starts only some of the nodes cannot ask, and says that it has not held the server back.

**Failed attempts.** None was built. If `restore` recorded each server as stopped, no call could slip through. But every restored site would then resume its processes beside servers that are down, and their calls could time out.
