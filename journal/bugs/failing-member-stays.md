# A failing copy is never replaced, and a crashing server never moves

**How it showed.** A member whose copy could not be opened stayed a member for ever. A server that crashed only on its owner's machine stayed down.

**Cause.** The coordinator knew only that a copy was not whole, which a long seeding is too. The owner handed a shard on only for want of a copy.

**Fix.** A member now reports that it is failing, and stands last. An owner whose server has crashed ten times hands the shard to a member that is not failing, so a server that crashes everywhere
moves three times and then stays. The coordinator replaces a member that has failed for `repair_after_s`, unless most do.
Marking such a copy as failed would have been simpler, but a call that crashes every server would then have condemned all four.

**Tests.** `OneThatKeepsCrashingMovesToAnotherMember`, `AMemberIsFailingForAsLongAsItsCopyCannotBeOpened`, `AMemberWhoseCopyKeepsFailingIsReplaced`.
