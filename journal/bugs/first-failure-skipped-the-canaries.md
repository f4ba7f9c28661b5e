# After a failed first revision, the next skipped its canaries

**How it showed.** The second revision reached all eight workers with 0 of 5 jobs acknowledged. If the first one's workers had recovered, only those that were added or replaced got it.

**Found by.** A tester of release 0.4.0.

**Cause.** With no proven release, a new one was its own fallback.

**Fix.** The fallback stays the earlier release until the canaries have passed.

**Test.** The model, `failed-first-revision-skips-the-canaries` and `restarted-member-gets-an-untried-release`.

**Cost.** The rest of such a fleet stays in its crash loop until the canaries have passed.

**Failed attempts.** None.
