# A write that the host had undone was made again

**How it showed.** A pinned server lost power just after an unanswered write. The host put the old bytes back, and the next start wrote the new ones over them.

**Found by.** A reading of the known limits.

**Cause.** A start made any overwrite whose place held the old bytes.

**Fix.** It gives `EIO` if the file has changed since the server's death. See [the decision](../errors-in-doubt.md#an-edit-that-was-undone).

**Tests.** `PowerCut.AnUnansweredEditThatTheHostHasUndoneIsNotMadeAgain` and `LookAlike.NorIfTheClockHasBeenSetBack`, which both failed without it.

**Second reader.** The fix failed sound writes to files that their owner may not read. A server that is not root opens those by changing their mode for a moment, and the start took that time of change for the host's.
For a file that lacks its owner's rights, it now goes by the time that it first found. `OrdinaryUser.AModeThatAStartLendsItselfPutsNoWriteInDoubt` failed without that.
