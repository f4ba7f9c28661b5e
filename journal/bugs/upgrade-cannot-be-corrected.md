# A wrong upgrade could not be corrected during its watch

**How it showed.** After `--watch 3600` was interrupted, another `upgrade` waited out the hour in silence.

**Found by.** The review of release 0.1.0.

**Cause.** The node kept the request until the watch was over.

**Fix.** A request for another program ends the watch. A watched program that has changed nothing is discarded, and the old one is upgraded instead. A request for the same program waits about 10 s, and then fails and says why.

**Test.** `test_another_upgrade_takes_the_place_of_one_that_is_watched`, which failed before.

**Cost.** The first command, if it still runs, fails.

**Second reader.** A second upgrade replaced one that had an hour to watch, in 2 s. The first command failed, and said
why.
