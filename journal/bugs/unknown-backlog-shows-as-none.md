# A backlog that was not known was shown as 0

**How it showed.** With the queue server out of reach, the dashboard's overview and `status --json` gave 0 waiting and 0 taken. After a crash that reads as lost jobs.

**Found by.** A tester of release 0.4.0.

**Cause.** The totals passed over servers that had not answered.

**Fix.** Unless all have answered, the counts are `null`, the overview says that they are unknown, and `status` says "At least".

**Test.** `Backlog.ACountIsNullUnlessEveryQueueServerHasGivenItsOwn`.

**Cost.** A script that reads those counts must allow for `null`.
