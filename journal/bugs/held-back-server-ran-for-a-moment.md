# A server that was held back ran for a moment

**How it showed.** `up --except ledger-0` stopped that replicated server only once the nodes were up. They had started it by then, so resumed processes' calls could reach it.

**Found by.** It was left open by [an earlier fix](up-except-ran-a-restored-server.md).

**Cause.** Only the shard's log can record a stop, and it takes none until its owner runs, which starts its servers at once.

**Fix.** The command locks a file beside the server's folder before it launches the nodes, and until the stop is logged. A node's server host refuses to start a server whose file is locked.

**Test.** `test_a_server_that_is_held_back_does_not_run_for_a_moment`.

**Cost.** One failed `open` at each start of a replicated server.

**What stays.** A command that starts only some of the nodes still cannot hold a server back, and says so. Other machines' nodes may run it.

**Options that were not taken.** A lasting mark would keep the server down after an interrupted command, with nothing in the shard to say why.
To have the server wait for the lock, in place of failing, would deadlock, since the answer to a stop waits for the server's end.
