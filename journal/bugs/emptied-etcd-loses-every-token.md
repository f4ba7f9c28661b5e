# An emptied etcd lost every token, and a rolled-back one revived a revoked token

**How it showed.** In the first run of the check's customers (seed 1001), `wipe_etcd` was followed by a power cut. Both gateways then answered every request with 401, for good.

**Cause.** The tokens' only copy was one value in etcd. All else in etcd has copies on the nodes, and is written back. The site relies on that: members that have lost their quorum for good
found a new, empty cluster by themselves, and the runbook tells an operator to empty etcd and says that nothing is lost.

**Options.**

| Option | Why not |
|---|---|
| Say so in the runbook | Every outside system would need a new secret after a fault that the site otherwise rides out. A rollback would still revive revoked tokens. |
| Each gateway keeps a copy, and merges it back | It needs a list of revoked tokens that grows for ever. A revocation that no gateway had read before the loss would be undone. |
| A note in a shard's log, as for fleets | Chosen. It is as safe as a process, and a shard notices old disks. |

**Fix.** `node/2` has a request that reads a shard's value, or replaces a known version of it. The gateway no longer uses etcd, and follows `site.toml` for the nodes' addresses.

**Test.** `test_tokens_stay_as_they_were_whatever_becomes_of_etcd` fails without the fix, both for an emptied etcd and for one that is rolled back. The check's seed 1001 was run again.

**Cost.** Each gateway has a connection to every node, and makes one shard confirm its leader twice a second. `perdure token` needs a running site, also on one host.
Backups now hold the tokens, so a restore brings back one that was revoked after the backup.
