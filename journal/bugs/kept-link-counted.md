# `stat` counted the server's own link

**How it showed.** A program removed one name of an open file. `stat` of another name gave one link too many until the file was closed.

**Found by.** A tester of the clients, who compared random file operations with Linux's.

**Cause.** The link in `kept/` was left out only when the file was reached by its own handle.

**Fix.** It is left out by whichever path the file is reached.

**Test.** `Storage.TheLinkThatKeepsAnOpenFileIsNotCountedUnderItsOtherNames`, which failed without the fix.

**Cost.** A `stat` of a file with several names looks its object up.

**Failed attempts.** None.

**Second reader.** Linked, removed, renamed and replaced the names of an open file. Each count was right, by every name and
by the handle.
