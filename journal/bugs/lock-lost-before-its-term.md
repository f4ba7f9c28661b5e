# A lock was lost before its term

**How it showed.** With a term of 30 s, a rival had the lock 23 s after its holder was paused.

**Found by.** An outside tester of the promises.

**Cause.** The server counted from the last renewal, which could be a quarter of a term old.

**Fix.** A renewal asks for the term, the time until the next one, and 0.5 s. They come eight times in a term, to keep that small.

**Test.** `test_a_busy_holders_lock_is_renewed_for_a_whole_term_past_its_next_renewal`.

**Cost.** Twice as many renewals. A dead holder's lock lasts for up to 34.25 s in place of 30.

**Failed attempts.** None.
