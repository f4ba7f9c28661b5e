# An only node that was put back with `control/` lost a journal

**How it showed.** `up` gave 0, and a process and its confirmed journal were gone, though the servers' folders were current.

**Found by.** A reading of the code and its stated limits. An outside tester then scripted it.

**Cause.** Both counts of the node's starts had gone back together.

**Fix.** Each server copies the count when it is admitted, and when it stops. Removing the one in `control/` still accepts the loss.

**Test.** `test_an_only_node_that_is_put_back_with_its_count_of_starts_is_refused`.

**Cost.** A rename and a sync for each server, at each start of an only node.

**Failed attempts.** The node first wrote into the servers' folders itself. That changed a folder of a newer release, which must be left alone.
A tester of the fix then found that a folder which a rebind had brought from another site made a sound node look old. So the count names its site.

**Still open.** A site whose folders all go back together. That is a consistent earlier site, and nothing can tell.
