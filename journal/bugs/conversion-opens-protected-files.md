# A conversion let programs change root's files

**How it showed.** A program got `EACCES` for a folder of root's on a pinned server, and overwrote its files after `server replicate`.

**Found by.** An outside tester of rights.

**Cause.** An owned volume keeps only modes, and every caller has the owner's.

**Fix.** The command refuses and names a file that is another user's, immutable, append-only or on a read-only mount.

**Test.** `Conversion.AFileThatItsModeAloneDoesNotProtectIsRefused`.

**Cost.** Such files must be moved or given to the server's user first.

**Failed attempts.** None.
