# Exactly once on plain files

**Problem.** A completion record lives in SQLite and the effect lives in a file system. They cannot
commit together, and other programs change the same files.

**Order of commit and effect.** Two orders were worked through; only the second was built.

- Change the files first, then commit. Linux then gives the errors itself, and `O_EXCL` holds against
  other programs. But a crash in between leaves an effect with no record. The retry may never come,
  because a cancel or a lost lease can take its place, so the effect has to be undone, and an undone
  unlink needs its victim kept every time. It also needs a synced note first: three syncs, not two.
- Commit first, then change. Redo is simple, but the error must be foretold (`rules.cc`), and another
  program can get in between. `like_linux_test.cc` checks the foretelling against the real kernel
  with 4,800 random steps and a crash at a quarter of the calls. It found one mistake: renaming a
  folder into itself with `RENAME_NOREPLACE` gives `EEXIST` before `EINVAL`.

**Finding an object after a restart.** `open_by_handle_at` needs root. A hard link for every open
file changes the link count that users see, and works for neither folders nor a second file system.
So an object is an identity and path hints, and gets a link of its own only when it loses its last
name. Device numbers are left out of the identity, since a loop device's changes at each mount.

**Redo can destroy.** The first design redid every surviving intent at each start. On a laptop that
would overwrite a file that the user had edited after `kill -9`, days later. Syncing each write before
its reply closes most of that gap at twice the syncs. Instead, an unsynced mark says what was applied,
and each edit names the boot and mount that it was made under. If those still hold, the cache has it.

**Syncing off the call path.** A server of the reference load dirties some dozens of files a second.
At 0.5 to 1 ms a sync, doing that between calls would stall 3% of them, so a thread does it.
`syncfs` was rejected because it would also flush the node's blobs on the same disk.

**Reads split the batches.** At first a read of a file with unapplied writes waited for the next
batch, which was simple and looked rare. In a `tiny` rack loss on a saturated disk, a returning storage
server took 11 s over its backlog where a ledger took 1 s. Its audit showed 2,350 writes in 1,182
commits, because each handle alternates reads and writes. Reads and opens now see the batch's writes.
