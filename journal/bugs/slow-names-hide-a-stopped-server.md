# `status` called a site healthy while a server was stopped

**How it showed.** The table showed `ledger-0` as stopped, and the last line said "The site is healthy." It took a names replica that answered after 1 to 2 s,
or one that answered and had no complete table.

**Found by.** A tester of the operator's tools.

**Cause.** Without the table of names, a server that has no address got no reading. That relied on the replica being listed as down, but its probe
had longer than its table, and succeeds whether or not it has one.

**Fix.** The table has as long as the probe. If it has not come, and a replica answers, that is the urgent problem `names-down`: "Cannot tell which servers are running".

**Test.** `test_a_names_replica_without_its_table_does_not_hide_a_stopped_server`, which found no problem listed without the fix.

**Cost.** A round of health can take 4 s, where it took 3.

**Failed attempts.** None.

**Second reader.** The problem did not show on three machines after a first start, after restarts, or with one or two of three replicas frozen. It does show, as urgent, when the
whole site has restarted without etcd, though calls are served. A slow replica was not tried.
