# `events -f` missed events after a clock stepped back

**How it showed.** A node's clock had been an hour ahead, and was right after a restart. A follower showed nothing that
happened from then on.

**Found by.** The review of 0.1.0.

**Cause.** An event's time was also the follower's cursor, and a node kept its times rising only within one start.

**Fix.** Each event has a place, which rises across restarts and is the cursor. Its time is the clock's.

**Test.** `EventFiles.ACursorMissesNothingAfterTheClockStepsBackAcrossARestart`.

**Cost.** One reading of the event files at a node's start, off the loop. Release 0.1.0 ignores the place.

**Failed attempts.** None. To start the times above the stored ones was set aside: one wrong year would falsify them for good.

**Second reader.** A follower showed each of three starts once, with the whole site killed after each. Stepped no clock; that
path was only read.
