# An upgrade froze a worker whose write stood behind a take

**How it showed.** One thread polled a queue, and another renewed a lease on the same handle. An upgrade held the program until a message came.

**Found by.** An outside tester of the client libraries.

**Cause.** It was held until its writes were answered, and only the held program would have cancelled the take in front.

**Fix.** No point counts while a write stands behind a wait that has not been cancelled.

**Test.** `test_a_write_behind_a_waiting_take_does_not_freeze_the_program`.

**Cost.** None.

**Failed attempts.** None.
