# A refused write bars the rollback of an upgrade

**How it showed.** A new program's only write was a transfer that the ledger refused, and it then failed. The old program did not carry on, although nothing had changed.

**Found by.** A tester, with the script `refused-transfer-bars-an-upgrades-undoing`.

**Cause.** The old program is given up before the new one's first write leaves, when its outcome is not known.

**Not fixed.** The process stays exited, which is safe.

**Failed attempts.** One was built: a transfer ended the trial only when its answer was a success. The script passed. But in a second test the ledger was frozen with the transfer in flight, and the new program failed, leaving a child behind.
The old program carried on, and the transfer then took effect. Without the change that test passes.

| Other way | Why it was not built |
|---|---|
| Log that a write is in doubt, and go back only if none is | That mends the second test. But the old program's leases on that ledger would outlast the new one's first change there, against **upgrades** |
| Try the transfer as a read first, as a mount does for a rename | It needs a new operation, and `perdure_start` would have to wait for the ledger |
