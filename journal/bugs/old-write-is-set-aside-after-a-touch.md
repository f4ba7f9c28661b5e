# A write of release 0.2.0 that a power cut took is not redone after a `touch`

**How it showed.** An old log has a confirmed append, which the file has lost. The host runs `touch` on the file before the first start. The append is then not made again.

**Found by.** A reading of the code. It was repeated with the fixture of `Rebooted`.

**Cause.** Releases 0.1.0 and 0.2.0 answered writes before syncing them. Their redo takes a later time for another program's edit, and saves its own bytes under `superseded/`.

**Fix.** None is exact, and this is open. `Rebooted.ALineThatWasEditedOutDoesNotComeBack` has a host that deletes the appended line on purpose. That leaves the same log, inode, bytes and
times as the power cut and the `touch`, and needs the opposite answer. A clean stop of the old release before the upgrade avoids both.

**Test.** None. A script was tried on a stored site of 0.2.0. But that is a copy, in which the server does not take the touched file for its own, and the write waits. The fault needs the very files that the old release left.

**Cost.** None.

**Failed attempts.** None.
