# The lab took a late server for stopped before it was

**How it showed.** A storm of 60 nodes broke P12 twice: a call "waited 7.6 s for a server that was down, and never timed out". That server had answered both calls.

**Found by.** A rerun of an outside tester's storms.

**Cause.** The lab holds a replicated server back by running `down` after `up`. It recorded the stop from the moment of the power's return, but on starved cores the command took effect 10 s later. Until then the server was starting.

**Fix.** The record also has the time at which the command returned, and the checker demands timeouts from then on. All other checks keep the whole span.

**Test.** `Properties.ATimeoutMustFireOnlyOnceTheCommandHasStoppedItsServer`.

**Cost.** None.
