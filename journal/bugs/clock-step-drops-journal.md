# A wrong wall clock made retention drop new entries

**How it showed.** A journal was to be kept for 90 days. The wall clock was a year off for some seconds, and entries
that were seconds old were dropped.

**Found by.** The review of release 0.1.0.

**Cause.** Appends were dated, and their age was judged, by the wall clock.

**Fix.** Each shard has a `RetentionClock`, which only the owner's monotonic clock moves on. Appends are dated by it. It
is saved in bases and ticks, at least every five minutes, and the next owner goes on from there. A log of release 0.1.0
goes on from its latest append.

**Test.** `test_a_wall_clock_that_is_a_year_ahead_drops_nothing`.

**Cost.** Bytes are kept longer by any time for which the shard had no owner, and by up to five minutes for each change
of owner. An idle shard with processes writes a record every five minutes. Appends, bases and ticks have a new field of
about 7 bytes.

**Failed attempts.** Counting an outage by the wall clock was rejected: after a start, nothing tells a long outage from
a wrong clock.

**Second reader.** Restarted a site six times, with the wall clock up to 700 days ahead or behind. Running and exited
processes kept their journals of 90 days, and one of 2 s still expired. A log of release 0.1.0 was not tried.
