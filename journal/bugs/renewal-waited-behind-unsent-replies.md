# A renewal waited behind unsent replies

**How it showed.** A neighbour fetched large messages over a slow link. A renewal reached the server with most of its term left, and gave `ENOLCK` 9 to 16 s later.

**Found by.** Two testers of release 0.4.0.

**Cause.** The front keeps a connection's calls back while 4 MiB of its replies are unsent, and the engine looked for timely renewals only in its inbox.

**Fix.** The front tells the engine of the renewals that it holds, and of the nodes' notices: see [the design](../notices-of-renewals.md).

**Test.** `FrontTest.ARenewalBehindUnsentRepliesIsMadeKnown`, and the scripts `timely-renewal-behind-unsent-replies` and `renewal-behind-large-replies-is-too-late`.

**Cost.** None beyond the notices.

**Failed attempts.** None.
