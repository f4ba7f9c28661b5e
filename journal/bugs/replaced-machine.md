# A replaced machine woke, and still voted

**Symptom.** A hung machine's node was started on a new one. The old one woke, made a quorum with a replica that lagged, and
confirmed lines were lost. With four nodes the two took each other's sessions in turn, and processes stalled.

**Found by.** The review of release 0.1.0.

**Cause.** The mesh took any other boot for a restart, and the old boot's replicas were still proven.

**Fix.** A boot that has had a successor is refused. That is forgotten at a restart, so a new boot must also have answered
a dial to the node's address: site.toml is the lasting record of which machine is meant. Nodes now follow that file while they run, since they
would otherwise refuse the new machine until their next start.

| Option | Why not |
|---|---|
| Compare the address that the peer states | Machines may know one host by different names |
| Let the coordinator tell new addresses | The one on the old machine would tell the old address |
| Believe the boot that started last | Safety would rest on clocks |

**Tests.** `ReplacedMachine.*`.

**Cost.** A restarted peer is dialled back, which is one more connection. A machine whose site.toml was not changed refuses the moved node, and its log says why.

**Second reader.** Varied the case on three nodes: once no node was restarted after the move, and once the lagging node restarted
after the old machine woke. No confirmed line was lost.
