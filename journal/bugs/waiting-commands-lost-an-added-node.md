# Waiting commands lost a process that moved to a new node

**How it showed.** A machine was added while `perdure run` was in the foreground, and balancing moved the job there. The command hung, and said that some shards had no owner. A piped job got no more input.

**Found by.** A tester of the operator's tools.

**Cause.** A command read the nodes from `site.toml` once.

**Fix.** Commands that follow processes, drains and retirements look at the file once a second, and take up new nodes. If the file lacks a member of the site, the notice says that.

**Test.** `WaitingRequest.ReachesANodeThatIsAddedOrMovedMeanwhile`, and the script `waiting-commands-lose-an-added-node`.

**Cost.** Two `stat` calls a second in each such command.

**Failed attempts.** None.
