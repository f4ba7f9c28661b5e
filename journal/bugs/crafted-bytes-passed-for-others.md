# Crafted bytes passed for others

**How it showed.** Two contents with one XXH3 differ in only two bytes, and need no search. A backup restored one file as the other, a changed bundle ran as the old one, and a checkpoint missed a change of shared memory.

**Found by.** A reading of the code, and then made to happen.

**Cause.** XXH3 stood for the bytes in those places, and with a seed in the names of shared blobs.

**Fix.** Pieces of backups and chunks of seeding are named by SHA-256, cut to 128 bits. The others need no name that another program can work out, so they use GMAC under a random key (`base/strong_hash.h`).
Nothing that is stored is checked against its name, so old backups and checkpoints open as before.

**Test.** `tests/e2e/test_crafted_collisions.py`. Seeding and shared blobs have none of their own.

**Cost.** On one busy core, `openssl speed` gave 1.0 GB/s for SHA-256 and 7.2 GB/s for GHASH. The effect on backups, seeding and checkpoints was not measured.
The first backup into an old folder copies the servers' data and the logs again.

**Failed attempts.** None was built. Comparing bytes when a piece is reused would not do, since a backup fetches only the chunks whose names it lacks.
