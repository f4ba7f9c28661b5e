# A sequential read could be older than the time that its program had read

**How it showed.** Bytes that had been read ahead were given for up to 100 ms. A program that slept or read the clock meanwhile could tell that it had missed a write.

**Found by.** A reading of the known limits.

**Cause.** Only input counted as news from outside.

**Fix.** A sleep, a timed wait, a timer's signal and a reading of the clock now drop those bytes too. The stub is lent no clock while there are any. A parallel image reads nothing ahead.

**Test.** `EachWayToHear.DropsWhatWasFetchedAhead`, with a short sleep and with `time.time()`.

**Cost.** A program that reads the clock between its reads, or runs with `--parallel`, makes a call for each read.

**Failed attempts.** Rejected: dropping them when the stub reports a reading. A replay's stub does not tell readings from output, so it would have diverged.
