# Two old disks lost a journal, and snapshots paid twice

**How it showed.** Two of four nodes were put back from copies, and the site started without a third. A confirmed write was gone. Sites that
were restored from disk snapshots, or from nodes that were copied in turn, paid a job twice, and a node of one aborted. A node with an old
site.toml made a quorum with a replaced machine.

**Found by.** A reading of the code and its stated limits. An outside tester then scripted it.

**Cause.** A proof allows for one old disk, and only a file's time of birth showed a copy.

**Fix.** Nodes [record how far they have seen each other's disks come](../old-disks.md).

**Test.** `OldDisks.*`, `SnapshotsInTurn.*`, `ReplacedMachine.MakesNoQuorumWithALaggardThatRestartsWithItsOldAddress`. Five of those six
failed while stamps were ignored. The sixth guards against false alarms.

**Cost.** See that entry.

**Failed attempts.** None.

**Still open.** Old disks that start with no witness in touch. Nothing on them shows that they are old.
