# The test of an old etcd wanted a line that need not be logged

**How it showed.** `test_an_etcd_from_a_backup_undoes_no_rebind` once waited in vain for "are back in the control store". The old folder had been refused, as it should be.

**Found by.** A run of the tests.

**Cause.** The test's own fault, by reading. A replica logs that line when its reading of etcd finds a binding missing. But it also writes a binding back before it refuses a server,
and logs nothing then. Only that server's binding was old here, so no later reading found one missing.

**Fix.** The test waits until etcd's file holds the new volume, which the backup never had.

**Cost.** None in the product.

**Second reader.** None yet.
