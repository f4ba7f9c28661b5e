# The audit showed a success for a write that had found no room

**How it showed.** The lab's `full-disks` broke P5, P6 and P8: an append was refused with `ENOSPC`, but seemed applied. The files were right. The caller was also not told which server was full.

**Cause.** A write now finds out about room [after its commit](../storage-sync-before-answer.md), and is overruled. The kit corrected an audit row only for other results, and named a full disk only in a first outcome.

**Fix.** It does both for an overruling error too.

**Test.** That scenario, `test_full_servers.py`, and `Hooks.AHeldBackReplyAndItsRepeatsCarryTheOverrulingOutcome`.
