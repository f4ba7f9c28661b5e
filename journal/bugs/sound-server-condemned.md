# One call, or an accepted loss, condemned a sound server

**How it showed.** A program sent `PERDURE_OP_END_PROCESS` with the wait bit, and then a transfer. The ledger marked its
folder as an old copy, and never started again. The same happened when `shard accept-loss` took a process back to before
it had closed a ledger.

**Found by.** The review of release 0.1.0.

**Cause.** The node refuses the runtime's operations by their exact codes, and the server dropped the wait bit first. So
it ran the operation outside the handle's order, and the next write looked like a gap. It took every gap for lost
writes, also on a handle whose mark it had freed.

**Fix.** The server refuses those operations with the wait bit, in their place on the handle. That also closes
`PERDURE_OP_ATTACH` with the bit to programs, and changes no replay. A gap on a handle with no mark is a mismatch, which
parks only that process.

**Test.** `Identity.TheRuntimesOperationsAreRefusedWithTheWaitBitAndKeepTheirPlace` and
`Identity.ACallerThatWentBackToBeforeItsCloseDoesNotStopASoundServer`. Both failed without the fix.

**Cost.** An old copy that lacks a whole handle is caught only by the positions that processes, shards and the name
service keep. A gap after a mark still condemns it.

**Second reader.** Read only, and found no fault.
