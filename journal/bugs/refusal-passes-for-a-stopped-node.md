# A command read a replaced ledger behind a firewall, or with the nodes stopped

**How it showed.** A machine with a ledger and a names replica was cut off, and a copy was admitted elsewhere and paid. `ledger balance` showed the old balance with status 0,
if the cut was a firewall that rejects, or if the other machines had been stopped with `down`.

**Found by.** A tester of the operator's tools, and one of the core promises.

**Cause.** A read that no shard records is [allowed while most nodes are in reach](cut-off-command-reads-the-original.md), and any refused connection counted as a node in reach.

**Fix.** A refusal counts only from the command's own host.

**Test.** `AReadTakesARefusalForAStoppedNodeOnlyOnItsOwnHost`. Both testers' scripts failed without the fix and pass with it. One is `tests/check/cases/firewall-passes-for-stopped-nodes.sh`.

**Cost.** On a site of several hosts with several names replicas, a command reads nothing while most nodes are stopped. By reading, a site on one host with several replicas may still give the old answer,
if its nodes and the replica that admitted a copy are all stopped while the original runs.

**Failed attempts.** None.

**Second reader.** None yet.
