# A restart without etcd raised an urgent `names-down`

**How it showed.** A site restarted while its control store could not be read. Calls were served, but `status` said "Cannot tell which servers are running". A server that was stopped was not named.

**Found by.** The second reader of [the fix that added this problem](slow-names-hide-a-stopped-server.md).

**Cause.** It asked for a complete table, which needs the control store. The replica's saved table has every server that has ever registered.

**Fix.** A server that has an entry is judged by it. The problem is raised only if the table is incomplete, and is empty or lacks a server of `site.toml` that cannot be found otherwise.

**Test.** `test_a_restart_without_the_control_store_still_tells_which_servers_run`, which failed without the fix. The earlier fix's test now deletes the node's table too: its replica had been
recalling that, and so can now name the stopped server.

**Cost.** None. Without etcd `status` still takes 2 s.

**Failed attempts.** None.

**Second reader.** Restarted four nodes without etcd, with one server left out, one frozen and then killed, and with every replica's folder emptied.
`status` listed each of those servers as stopped or frozen. Where its problems were read, it named the server that was left out, and raised no `names-down`.
