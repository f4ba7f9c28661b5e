# A lost blob kept a member behind

**How it showed.** In 1 run of 50, a site was killed and all its blobs were damaged. One member was still behind two minutes after the restart, so `drain` refused.

**Found by.** A developer, in a new test of `drain`. That test now stops the site cleanly, so that no member is behind.

**Cause.** A member takes an entry without its blob once every other member has denied that. But a blob that it seemed to have when the entry came was asked of the owner alone.

**Fix.** Once the source has denied such a blob, the other members are asked too. One of them may also have a sound copy.

**Test.** `LostBlob.HoldsUpNoMemberThatHasADamagedCopyButNotItsRecord` failed before. On a copy of the failed site, the member was still behind 16 s after a first start with the fix.
It caught up within 20 s of a second, which also had the attempt below. So there was a second cause.

**The second cause.** A refill asks for 16 blobs at a time, and one that never came kept its place for 2 s. So it passed eight lost blobs a second. Now a blob gives its place up once the source has denied it.
In `LostBlob.ManyOfThemDoNotSlowARefill`, 198 of them took 24 s before, and take 0.9 s. The failed site's record was gone by then, so it was not tried again. A blob that another member then supplies is not charged to the pace.

**Cost.** None.

**Failed attempts.** We guessed that an idle owner never tells of its commit, and started the feed again in that case. A test of this passed without the change, so it was dropped.
