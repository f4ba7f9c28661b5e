# Adding a node changed which shard a name meant

**How it showed.** With no `shards` in site.toml, a fifth node made the count 40 in place of 32. Commands no longer
found running processes, and a repeated `run` started them twice.

**Found by.** The review of release 0.1.0.

**Cause.** Nodes, commands and the name service took the count from site.toml. Only the coordinator and an `up` of the
whole site compared it with the stored one.

**Fix.** Nodes route by the count in their shards, and tell it in every survey. Commands and the name service go by
that. Every `up` that waits compares the counts, and says what to write.

**Test.** `test_a_name_keeps_its_shard_when_the_default_count_changes`, which failed before.

**Cost.** A few bytes in each survey. The coordinator still repairs nothing until site.toml is mended, and `status`
says so.

**Second reader.** With a fifth node and no `shards`, `run`, `pause`, `kill`, `rm`, `inspect` and `ps` reached the right
processes, and `run` and `ps` did after a restart too. `up`, `drain` and `shard list` refused, and said what to write.
