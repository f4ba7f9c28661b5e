# A failed write-back lost every copy

**How it showed.** A disk failed a write-back once, while another program called `syncfs`. All copies flushed with no error, and 40 synced files had their old bytes after a reboot.

**Found by.** An outside tester of the files.

**Cause.** The descriptor for `syncfs` was opened just before the call, and Linux does not tell a new descriptor of an error that anybody has seen. A conversion did the same.

**Fix.** It is opened before the first write. Files that are synced singly also stay open from their write to their sync.

**Test.** `CopiesDisks.TheDescriptorForSyncfsIsOpenFromTheFirstWriteOn`. It checks the descriptor, and only the finder's script fails a real write-back.

**Cost.** One more open for each flush.

**Failed attempts.** None.
