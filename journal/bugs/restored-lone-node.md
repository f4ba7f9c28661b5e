# A lone node that was restored was fenced for no stated reason

**How it showed.** The folder of a site's only node was restored from a backup. `up` said that the site was ready, and
every program that called a server was lost, again and again.

**Found by.** The review of release 0.1.0.

**Cause.** The node's ballots had gone back, so the servers' fences kept it out. Nothing told it that its folder was
old.

**Fix.** The node counts its starts in its own folder and in the control store's. A folder that has missed one is
refused, with the way to accept the loss: a rebind of each server, which drops the fences and makes the old handles
stale. Standing above the fences instead would let the restored processes repeat their payments.

**Test.** `test_an_only_node_is_refused_as_an_old_copy_until_the_loss_is_accepted`, which failed without the fix.

**Cost.** Two syncs of a folder at each start of a lone node. A copy that was made
since the last start is not noticed, nor is one that is restored together with `control/`.

**Second reader.** Found that it refused a site which had moved to a new node, and accepted another site's folder with more
starts. See [the marks](lone-node-marks.md).

A tester doubted the refusal's words that after a rebind "no process repeats a call". They were false: a process that attached to the ledger only after the copy was made paid twice.
The message now says so, and says to start the node first and kill such processes. With that it paid once.
