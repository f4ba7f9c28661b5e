# A shard's lone survivor was slow to say that it had no quorum

**How it showed.** `CallsTimeOutWhileTheShardHasNoQuorum` met its limit of 4.5 s only on some seeds, and the limit was raised to 4.6 s. On twelve seeds, the first call timed out after 4.525 s.

**Found by.** The second reader of that change.

**Cause.** Peers beat only slowly to a shard's fourth member, so it gives its owner up after 1.45 s. It then waited a whole second more before its first doubt, although the silence should count toward that second.
Callers believe the third doubt, 2 s later.

**Fix.** The first doubt comes half a second after the member has given its peers up. Three doubts over 2 s are still needed, and any denial still cancels them.

**Test.** The same test, with its limit of 4.5 s again, on five cases.

**Cost.** A member that lacks a quorum for 0.5 to 1 s now sends one doubt.
