# Under `--clock paused`, reads gave bytes from before an outage

**How it showed.** A sequential reader was paused, its file was overwritten, and after the resume up to 60 reads gave the old bytes.

**Found by.** An outside tester who checked a record of clients' requests.

**Cause.** Bytes that were read ahead were aged by the program's own clock.

**Fix.** They are aged by the host's, as is a pause in a burst of writes.

**Test.** `ReadAhead.SoDoesAnOutageThatItsClockHides`, which fails under the old emulation.

**Cost.** None.

**Failed attempts.** None.
