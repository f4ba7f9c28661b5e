# An old etcd brought back drained and retired nodes

**How it showed.** After etcd was restored from a backup, processes ran on a drained rack, and a retired node was
given replicas.

**Found by.** The review of release 0.1.0.

**Cause.** The coordinator told the nodes whatever etcd said, and only etcd knew who was retired.

**Fix.** The two lists have a version. Every node keeps them, and ignores an earlier version. The coordinator and the
commands write a later one back to etcd. A command returns once every running node goes by its change, and most have
synced it.

**Test.** `Drain.AnOldControlStoreBringsBackNoDrainedOrRetiredNode`.

**Cost.** A few empty files and syncs on each node at each change. `node retire --undo` now needs a running node.
Release 0.1.0 ignores the new files and fields.

**Second reader.** Wiped all of etcd under a drained rack. It stayed drained, and `undrain` then worked. An old copy was
not tried.
