# The test of an old etcd wanted a line that need not be logged

**How it showed.** `test_an_etcd_from_a_backup_undoes_no_rebind` once waited in vain for "are back in the control store". The old folder had been refused, as it should be.

**Found by.** A run of the tests.

**Cause.** The test's own fault, by reading. A replica logs that line when its reading of etcd finds a binding missing or older. But it also writes a binding back before it refuses a server,
and logs nothing then. Only that server's binding was old here, so no later reading found one to restore.

**Fix.** The test waits until etcd's file holds the new volume, which the backup never had.

**Test.** That test itself.

**Cost.** None in the product.

**Second reader.** Confirmed the cause in `Registry::fetch_binding`, and found the test as strict for what it promises. Its faults, limits and other assertions are the same.
The volume is drawn after the backup is taken, so it reaches etcd's file only by a committed write of the new binding. The old line could come from any binding.
The test no longer shows that a replica's own reading restores an older binding, since the refused server may do it. `Names.ARolledBackControlStoreGetsItsRebindBack`
shows that, with no refused server before the caches are lost. Both tests passed. No defect was planted.
