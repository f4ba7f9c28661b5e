# `..` reached another folder

**How it showed.** A job in `monday/run` read `../day` while the host swapped `monday` and `tuesday`, and got Tuesday's file.

**Found by.** A reading of the known limits.

**Cause.** One call found the folder's path, and the next went down that path again.

**Fix.** The parent is opened, checked to hold the folder, and used as the path's new start.

**Test.** `MountedParent.IsItsFoldersOwnThoughThatIsRenamedBetweenAnyTwoCalls` and `HostsParent.IsNeverAnotherThoughItIsRenamedBetweenAnyTwoQueries`.

**Cost.** An open, a close and two reads for each `..` that ends below a mount's own folder. It was not timed. On the host's files it costs two more queries.

**Failed attempts.** None was built. Resolving `..` on the server would save those calls, but changes the protocol.
