# A redo that reads no clock

This redo now runs only for what release 0.2.0 left. [Syncing before the answer](storage-sync-before-answer.md) has replaced it.

**Problem.** A start compared a file's times with the server's clock and the time of the boot, and then redid all of its
edits or none (`storage-beside-other-programs.md`). Under a skewed clock it took its own writes for another program's, and
dropped them. Measuring the skew in the server's folder mended that for one file system. It still redid edits over a backup
that was put back after a power cut, and one later write by another program cost the file every answered byte.

| Option | Verdict |
|---|---|
| Sync each file before the reply | Nothing to decide, but a second sync for each batch. Not built |
| Content alone: redo wherever the old bytes are | A restored backup, an emptied log and SQLite's rollback all put the old bytes back. Not enough |
| The server sets each time itself, to a value that is in the intent | A journal commit between the write and `futimens` leaves an unknown time, so an unknown time would still prove nothing. Not built |
| A hash of each replaced sector, in place of its bytes | Smaller, but overlapping writes and files that end within a sector need the bytes. Not built |
| **The replaced bytes, and the file's own times before and after each edit** | Chosen |

Times are compared only with earlier times of the same file, mostly for equality. They say whether anybody else has written, and the
bytes say where. The times after a batch reach the log with the next one, so a power cut can take those of the last batch. Then a
file that holds only old bytes may have lost the write or had it undone. The write is redone and the old bytes are saved.

**Why not byte by byte.** If `19` became `20` and the file now has `10`, each byte is an old or a new one. So a stretch within one
sector must equal one version as a whole, and a page of a write with any foreign stretch is left alone.

**What is still a guess**, with both versions kept:

- An old time of modification with a new time of change is `cp -p`, or a lost edit and then a `chown -R` that changed nothing. It
  is taken for the backup, unless the server's own file `applied` was touched too.
- Old bytes in a file that another program has written to are taken for lost, unless the whole file is as it was before (a digest, up
  to 64 KiB), or `applied` survived on the same disk.

**Mistakes.**

- The start's own redo of a rename gave a file a new time of change, and so made it look like a backup. The crash test found that in
  one run of three, since its background syncs shift the numbering of the cuts. It has a test of its own now.
- Stranded edits were exempt from trimming, and stayed so after a later start had found their file.
- A test expected a lost append after the other program's. With only the journal kept, ext4 had saved the new size, and the append
  rightly went into its own zeros.

An overwrite now logs twice its bytes, and each write costs one `pread` more. That read also shows whether its blocks exist, which
saves the `fallocate` and `utimensat` of most writes.
