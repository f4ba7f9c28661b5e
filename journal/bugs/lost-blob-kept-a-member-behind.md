# A lost blob kept a member behind

**How it showed.** In 1 run of 50, a site was killed and all its blobs were damaged. One member was still behind two minutes after the restart, so `drain` refused.

**Found by.** A developer, in a new test of `drain`. That test now stops the site cleanly, so that no member is behind.

**Cause.** A member takes an entry without its blob once every other member has denied that. But a blob that it seemed to have when the entry came was asked of the owner alone.

**Fix.** Once the source has denied such a blob, the other members are asked too. One of them may also have a sound copy.

**Test.** `LostBlob.HoldsUpNoMemberThatHasADamagedCopyButNotItsRecord` failed before. On a copy of the failed site, the member was still behind 16 s after a first start with the fix.
It caught up within 20 s of a second, which also had the attempt below. So there may be a second cause.

**Cost.** None.

**Failed attempts.** We guessed that an idle owner never tells of its commit, and started the feed again in that case. A test of this passed without the change, so it was dropped.
