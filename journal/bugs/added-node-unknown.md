# An added node was unknown to machines with an old site.toml

**How it showed.** After a restart without etcd, old nodes could not reach the added ones, and no shard had an owner.
A rotation of the key from such a machine locked the new one out.

**Found by.** The review of release 0.1.0.

**Cause.** A node kept the addresses that a coordinator told it only in memory. Commands took their own site.toml for
the whole site.

**Fix.** A node keeps those addresses on its disk, and recalls them for the members of its shards. It still asks a
coordinator, in case one has moved. A command that misses shards says which member its site.toml lacks.
`key use` and `key retire` refuse while a running member is not in site.toml.

**Test.** `test_commands_name_a_site_file_that_lacks_a_node`, which failed before. Also
`test_a_restart_needs_no_coordinator_to_find_an_added_node` and
`test_a_rotation_refuses_a_site_file_that_lacks_a_node`.

**Cost.** One empty file for each such address. A host name of over about 235 bytes does not fit, and is only logged.

**Set aside.** The first attempt recalled addresses by the members at the start of each saved log, which lack the
added nodes.
The second kept only what a coordinator had told, and not what the node had read in an edited site.toml.

**Second reader.** Ran the original cases again, which passed, and tried nothing new.
