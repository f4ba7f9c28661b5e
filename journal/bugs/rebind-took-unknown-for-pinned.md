# A rebind emptied a replicated server whose copies were whole

**How it showed.** With the names replicas stopped, or after the shard's log had lost the volume, `server rebind` gave 0 and the ledger was empty and
pinned. `server retire` gave 0 while the ledger paid on. A rebind to a damaged backup retired the sound volume before it failed. On a restored site
that had not started, a rebind had no effect.

**Found by.** Outside testers of the operator's commands and of failover.

**Cause.** A site counted as switched off while its nodes ran, and then nothing was known of the name. A volume that its shard did not list counted as
pinned, and any failure to fetch as "no copy".

**Fix.** A site is switched off only if no node runs, and then the saved tables are read. The name's entry and the folder's marks also show that a
server was replicated. Every node is asked for a copy, and for a better one, and a server starts empty only if all have said that they have none. The
new data is checked before the name is bound. The command says when a server becomes empty or pinned.

**Test.** `test_a_replicated_server_is_not_given_up_behind_its_nodes_backs`, `test_a_rebind_finds_a_copy_that_the_shards_log_has_forgotten`,
`test_a_rebind_to_a_damaged_backup_gives_nothing_up` and `test_a_rebind_takes_effect_before_a_restored_site_has_started`.

**Cost.** Both commands need a names replica whenever a node runs. A node that is silent delays a rebind by 10 s.

**Failed attempts.** None.

**Afterwards.** The first fix asked for a names replica whenever a node ran. That broke the rebind of a stopped pinned server, as
`test_a_rebind_draws_a_volume_whose_shard_is_at_home_on_its_machine` showed. Nodes now count unless the folder and the saved tables both say that the server is pinned.
