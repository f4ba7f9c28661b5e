# Taking a node out of site.toml cut off the other nodes of its machine

**How it showed.** On a machine with three nodes, the operator retired the first and took it out of site.toml, as the command says. The others ran on, but no command could reach them, and `up` failed or did nothing.

**Found by.** An outside tester of the operator's commands.

**Cause.** A part's port goes by its place in the machine's list, so those of the later nodes moved while they ran.

**Fix.** A part notes its port's offset in `part.json`. `up` stops the nodes, names replicas and coordinators whose offset has changed, and starts them on their new ports. `node retire` says when that will be needed.
An `up` that names only some of those parts leaves them all, since they may hold each other's ports. A member of etcd is still moved by hand.

**Test.** `test_up_restarts_the_nodes_whose_ports_a_removed_one_has_moved` failed before.

**A second fix.** A tester of the first found that it stopped the nodes before the checks that refuse a start, so root's `up` on another user's site left none running. It now stops them only after those checks,
and only if their new ports are free or held by each other. The test above covers a port in use, and the tester's script showed root's case.

**Cost.** Those nodes' processes resume once.

**Considered.** Ports that go by a node's number would move those of existing sites.
