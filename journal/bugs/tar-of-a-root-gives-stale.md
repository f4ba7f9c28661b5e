# A root that was moved with `tar` after a crash made its writers' handles stale

**How it showed.** A server with an entry in `[roots]` was killed just after a write, and moved with `tar`. The writer got `ESTALE`.

**Found by.** A tester of the operator's tools.

**Cause.** `tar` keeps whole seconds, so a file that had grown in the second of its recorded time looked older than that record.

**Fix.** That second is accepted if the file has a size that its logged edits can have left, and no foreign bytes where they added theirs.

**Test.** `MovedFolderOfThisVersion.EvenByAnArchiveThatKeepsWholeSeconds`, which failed without the fix. The tester's script passed with it.

**Cost.** Another file of that name passes for the copy if it has the same second, such a size and such bytes.

**Failed attempts.** None.

**Second reader.** None yet.
