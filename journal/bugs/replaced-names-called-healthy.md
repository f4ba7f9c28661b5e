# A site whose names replicas had all been replaced was called healthy

**How it showed.** The only names replica was stopped, and site.toml was given another on another machine. `status` said that the site was healthy, while calls to the ledger waited. They went on waiting after the ledger's restart.

**Found by.** A tester.

**Cause.** Nodes and servers keep to the replicas that they were started with. Each part answered, and none said that it had lost them.

**Fix.** A node or a server reports it if its site.toml lists none of those replicas any more. That is the urgent problem `names-replaced`, which says to restart the part.

**Test.** `test_parts_that_follow_only_replaced_names_replicas_are_a_problem`. The case above shows the problem now.

**Cost.** One `stat` for each reading of a part's metrics. The parts still need their restart. One whose own machine has an old site.toml is not listed, and one is listed if only the spelling of every replica's host has changed.

**Failed attempts.** None in code. Rejected: to compare with the command's site.toml, which may spell the hosts differently for good.

**Second reader.** None yet.

## The wait itself

**Fix.** A node gives its subscriber the replicas of each edited `site.toml`. A server looks at the file once no replica has answered for 5 s. So no restart is needed, and the problem `names-replaced` is gone with its test.

**Test.** `test_nodes_and_servers_turn_to_the_new_replica`.

**Cost.** Two `stat`s a second for each server while no replica answers.
