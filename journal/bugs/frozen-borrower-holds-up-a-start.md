# A storage server could not start while another, which had borrowed its locks, was frozen

**How it showed.** The start waited until the borrower had finished its batch.

**Found by.** The author of [the loans](../lending-locks.md), as their price.

**Cause.** The lent descriptors' locks would have passed for another program's.

**Fix.** A start that inherits every lock from its custodian has those very descriptors, and does not wait. It sets the old loans' sign aside, and keeps the host out of any lock that is lost or ended while that is held.

**Test.** `LockLoans.StartsThatInheritTheLocksDoNotWaitButKnowOfTheLoan`. No test freezes a real borrower amid its batch.

**Cost.** A start still waits if the custodian has gone, or if two incarnations both have loans out.

**Failed attempts.** None.
