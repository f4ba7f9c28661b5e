# Rot that nobody has read fails every backup

**How it showed.** One block of a file was damaged in every copy. Each backup failed after 30 s and named the block, while `status` called the site healthy. Once a program had read the file, backups succeeded and listed the loss.

**Found by.** An outside tester of the operator's commands.

**Cause.** A node sends a copy's bytes as they are, and only the backup's own check finds the damage. The nodes never hear of it, so they record no loss.

**Fix.** When its check first finds damage, the backup has the nodes inspect their copies, with the request `COMPARE`. They mend the block or record its loss, and a later try succeeds.

**Test.** The script `unread-rot-fails-every-backup`.

**Cost.** One inspection of every replicated server. If that takes longer than the backup's 30 s of tries, the backup fails, and a repeat succeeds.
