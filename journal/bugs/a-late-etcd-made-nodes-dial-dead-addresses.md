# A late etcd made every node dial every dead address

**How it showed.** In a restart of 40 nodes on few cores, each node dialled 95 trunks for 40 server hosts, and fetched nine whole tables of names from other nodes. No answer was wrong.

**Found by.** Logging each dial by its service and address.

**Cause.** A node left names to the replicas only if its table was current, and that needs a replica which has read etcd. After a restart of the site, etcd takes longer than the node's first second.

**Fix.** For its first 10 s, a node also relies on a replica that answers and has given it entries.

**Test.** `ALateControlStoreMakesNoNodeDialDeadAddresses` fails without the fix. All six scenarios of `workloads/late.toml` passed with it, with 80 processes.
