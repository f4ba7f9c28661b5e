# An emptied replicated server stayed full

**How it showed.** A backlog filled the nodes' disks. After it was consumed, enqueues still waited. Removing all of a storage server's small files made no room either.

**Found by.** An outside tester of replicated servers.

**Cause.** Freed rows leave free pages within each copy's database, and a shard's room counts only free disk space. Only the primary could shrink its file, at a level that the shard's margin never let it reach.

**Fix.** After a flush, every copy runs `VACUUM` if over half of its file is free, that much matters to the disk, and at most 64 MiB is in use.
A database that keeps its free pages may fill them while its shard is full. That ends when a quarter of the shard's margin is left, since other copies may have fewer.

**Test.** Both of `FreedPages`.

**Cost.** Calls wait while up to 64 MiB is rewritten. The free pages of a larger database serve only its own rows, and not large files or other servers.

**Failed attempts.** None was built. `auto_vacuum` would need every existing file rewritten, and makes each commit keep a map of pages. Punching out free pages would take back the space that a checkpoint relies on.
