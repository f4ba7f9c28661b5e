# An old binding kept a rebound ledger down

**How it showed.** etcd was emptied, and every names folder went back to before a rebind. The sound ledger was refused, and the rebind that
`status` advised served an empty one.

**Found by.** An outside tester of the store's membership.

**Cause.** Only a replica with no saved table asked the nodes for theirs.

**Fix.** A replica with a saved table asks them as soon as a server shows a volume or a name that the table lacks. It waits up to 2 s for
most of them, and goes on listening afterwards.

**Test.** `Names.ARebindThatOnlyTheNodesRememberStands` failed on all five seeds without the fix. The tester's script passes.

**Cost.** Nothing at an ordinary restart. The first new or rebound server after a replica's start costs one table from each node.

**Failed attempts.** Asking at every start was dropped unbuilt, since each replica would read hundreds of tables in the midst of a restart.
