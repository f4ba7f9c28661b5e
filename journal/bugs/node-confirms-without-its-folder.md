# An only node confirmed writes after its folder was removed

**How it showed.** For up to a second after `rm -r` of the folder, a journal's `fsync` succeeded and the peer was told.

**Found by.** A reading of the code and its stated limits. An outside tester then scripted it.

**Cause.** The folder was looked at once a second.

**Fix.** An only node looks after each sync, before it acknowledges anything. Among other nodes, a removed folder is one wiped disk, which
the quorum covers.

**Test.** `test_an_only_node_confirms_nothing_once_its_folder_has_gone`.

**Cost.** One `statx` for each sync, on sites of one node.

**Failed attempts.** None.
