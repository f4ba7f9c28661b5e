# A taken job had no age

**How it showed.** `queue list --taken` left SINCE blank, so a hung worker could not be found among thousands.

**Found by.** A trial of the product as a new user.

**Cause.** No time was stored.

**Fix.** Format 6 of the queues stores when each message was enqueued and taken.

**Tests.** `test_lengths_and_ages_outlast_a_crash_and_a_viewer_sees_them_without_bodies` and `QueueStatistics.FollowEveryChangeAndEveryRestart`.
