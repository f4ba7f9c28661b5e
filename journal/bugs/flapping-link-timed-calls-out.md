# A flapping link timed calls out

**How it showed.** A pinned server's link was cut for about a second at a time, and worked for 0.1 to 0.5 s in between. Up to 16% of the calls with a timeout of 2 or 4 s timed out.

**Found by.** The independent check, and then two testers of release 0.4.0.

**Cause.** TCP's retries back off, and missed the moments in which the link worked. The node dialled one spare link, after 4 s.

**Fix.** It dials one every 100 ms from the first unanswered ping, and only an unbroken silence counts: see [the design](../asking-before-a-timeout.md).

**Test.** `FlappingLink.NoCallTimesOutWhileItWorksOnlyForMoments`, and the scripts `flapping-link-times-a-call-out` and `flapping-link-times-calls-out`.

**Cost.** More dials to a silent pinned server.

**Failed attempts.** See [the design](../asking-before-a-timeout.md).
