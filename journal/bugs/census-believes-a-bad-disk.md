# An old ledger was admitted on the word of a lagging replica and a bad disk

**How it showed.** After a power cut a ledger came back from a snapshot. The only nodes up had missed a payment, or had an old or another site's disk. The ledger was admitted
without that payment. The disk of a larger site also held back every restarting server, for a shard that the site does not have.

**Found by.** A tester of the core promises.

**Cause.** After a second, two unproven replicas were enough, though one may be old. A testimony named no site.

**Fix.** Unproven replicas need one more, however long that takes, and an only member must be proven. A testimony names its store's site. A node whose site is not that of most who have
answered counts as away, and a round that had believed it starts again.

**Test.** `Inquiries.TwoUnprovenReplicasNeverSufficeAsOneMayBeOld`, `NorDoesAnOnlyMemberThatIsUnproven` and `AnotherSitesDiskCountsAsANodeThatIsAway`, which failed without the fix.

**Cost.** Availability: a shard with only two replicas up, both restarted, holds back every server that restarts. It has no quorum then. A foreign disk may cost a round one second.

**Failed attempts.** None.

**Second reader.** Restarted a ledger on four nodes with one down, one frozen, one emptied and one down, three just restarted, and one with another
site's disk. It served within a second each time, and so it did in rolling upgrades from 0.1.0 on two and four nodes. No old ledger was tried. The
changed tests are stricter about two replicas. The simulated ones now start four nodes, so only the unit test shows that three suffice with no owner.
