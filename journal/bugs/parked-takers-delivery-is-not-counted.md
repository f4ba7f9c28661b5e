# The delivery to a parked taker was not counted

**How it showed.** A job made its taker pass `--memory`. After each `kill` it returned as if unseen, and parked the next worker.

**Found by.** A tester who checked clients' records against the promises.

**Cause.** A process that is ended without a replay is judged by its checkpoint, which knew nothing of a take that was answered later.

**Fix.** If its log has any later answer, or the checkpoint has an unread one, every delivery counts.

**Test.** `test_the_delivery_to_a_taker_that_is_parked_and_killed_counts`.

**Cost.** A message that it had only fetched ahead may be counted too.

**Failed attempts.** None.
