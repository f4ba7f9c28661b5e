# Rot that nobody has read fails every backup

**How it showed.** One block of a file was damaged in every copy. Each backup failed after 30 s and named the block, while `status` called the site healthy. Once a program had read the file, backups succeeded and listed the loss.

**Found by.** An outside tester of the operator's commands.

**Cause.** A node sends a copy's bytes as they are, and only the backup's own check finds the damage. The nodes never hear of it, so they record no loss.

**Left open.** The backup would have to ask the nodes to check that block, which is a new request. Nothing more is lost meanwhile, and the last backup stays whole.

**Test.** `unread-rot-fails-every-backup` is expected to fail.
