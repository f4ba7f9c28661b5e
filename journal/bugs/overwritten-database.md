# A server whose database was overwritten went on confirming

**How it showed.** An old `server.db` was copied over a running ledger's. It confirmed a transfer, which was out of reach after a restart.

**Found by.** It was a known limit, which an outside tester reproduced.

**Cause.** The watch looked only at the inode.

**Fix.** A pinned server reads the main file's count of commits before it confirms a write, and every server does around each checkpoint. It stops if that has fallen.

**Test.** `StalePages.AServerWhoseFileIsOverwrittenConfirmsNothingMore`.

**Cost.** Two cached reads for each batch that writes on a pinned server; not measured.

**Failed attempts.** None.
