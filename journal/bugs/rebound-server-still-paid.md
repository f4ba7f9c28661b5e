# After a rebind, the old volume still confirmed payments

**How it showed.** One node of five was down, and a machine with another node and the ledger froze. The ledger was restored elsewhere, rebound and started.
The machine woke, cut off from the name service. Its processes paid on the original and were told of success, and the ledger lacked those four entries.

**Found by.** A tester of the core promises.

**Cause.** A [fence](woken-server-beside-its-copy.md) names a volume. The start raised one for the new volume only, which a node with an old table has never heard of. An empty folder's first start asked no node at all.

**Fix.** A start names the former volumes too, and a node that is asked fences each for good. It keeps that fence for its peers, and tells it to a command that saves a position of such a volume.
The first start after a rebind never counts as a restart in place, so [a quorum of each shard](fence-lost-with-a-disk.md) has these fences.

**Test.** `ReboundServer`, with a copy and with an empty folder. All four cases failed without the nodes' part of the fix. The tester's script now stops at its set-up, since the new volume waits while a shard has two nodes away.
Changed to go on without waiting, it lost payments before the fix and none after it. No test covers the answer to a command.

**Cost.** About 50 bytes for each former volume, in each node's fences. An empty folder that was rebound waits for the shards as any restart does.

**Failed attempts.** None in code. Rejected: to wait while any fence of the name is for an unknown volume. A fence from another site's name replica would then stop the name for good.

**Second reader.** Rebound a ledger, once with a copy and once with an empty folder, while the original ran on beside a node and a names replica that were cut off. Then wiped one other node, restarted the rest without their tables,
stopped the other replica, and let the first machine reach only the nodes. No process was told of a payment on the original, a command's payment and read there failed, and the original was refused at two restarts.
The new volume served on. The command says that "another copy of the server is starting", though that one has long been admitted.

**Second fix: the command fences before it reports.** With the nodes and the original cut off from the operator, 15 payments were confirmed in the 3 s after a rebind, and lost with the old volume.
`rebind` and `retire` now ask the nodes twice: first to see that each shard has a quorum, so that a hopeless command changes nothing, and after saving the binding, to fence its former volumes.
The list comes from the saved binding, and not from the name service's current volume, which after an interrupted command is already the new one. So a repeat finishes the job.
Where the whole site is stopped on one host, no node can be asked. A replica would then admit the retired server from its saved table until it could read the control store, so the command updates that table.

| Option | Why not |
|---|---|
| Fence first, and save afterwards | An interrupted command would leave a bound volume that no node ever calls again |
| A lease from the name service, without which a node makes no call | Every outage of the name service would stop all calls, and it would trust clocks through a freeze |
| Do not wait for a shard that was writing to the server, since its positions no longer matter | Spin's `retirement.without_wait_while_writing`: an owner that is cut off sends its announced write after the report, and commits the reply later |

Tests: `Retirement.*`, and three in `test_rebind.py`. The cost is two rounds to the nodes. On several hosts both commands now need a quorum of each shard, as the new volume's start always did.
