# `up` gave status 0 for a part that was then refused

**How it showed.** On a machine with no names replica, `up --only ledger-0` succeeded on an empty folder, and the
ledger exited just after. A plain `up` on one machine of several launched the others' parts.

**Found by.** The review of release 0.1.0.

**Cause.** `up` waited for a registration only if a names replica ran on the same machine, and never with `--machine`.
A part counted as started once it listened, which is before it reads its folder.

**Fix.** A replica on another machine counts, unless it is known to be stopped. With `--machine`, a bound server is
awaited if every shard is owned. A launched node, names replica or coordinator must answer. A plain `up` takes only
this host's parts.

**Test.** `test_a_refused_server_fails_up_though_names_is_on_another_machine` and
`test_each_machine_starts_and_stops_only_its_own_parts`, which both failed before.

**Cost.** One request to each launched part, and one survey of the nodes, which takes 0.5 s if one is silent. While
shards lack owners, `up --machine` still cannot wait for a server's verdict, since that may need machines that are
started later.

**Second reader.** On one host, `up --only` and `up --machine` each gave 1 for a ledger whose folder had been moved
away. Several hosts were not tried.

**A further fix.** `up --only` of a replicated server gave 0 while its shard had no quorum, since other nodes might be started later. An `up` that names only servers now waits for them.
The test is `test_up_fails_for_a_replicated_server_that_has_no_quorum`.

Where `up` cannot wait for a verdict, it now says that the server is not admitted yet. It still gives 0, since machines must be able to start in any order.
The test is `test_up_says_so_if_it_cannot_wait_for_a_servers_verdict`.
