# `ps` showed an exit status that a power cut then changed

**How it showed.** A program exited while its node's disk was stalled. `ps` showed its status. After a power cut it ran again, and had another.

**Found by.** The review of release 0.1.0.

**Cause.** `ps` and `inspect` wait for no quorum, and showed what was only appended. So did the `exited` event.

**Fix.** They show an end, a pause or a parking only once it is committed.

**Test.** `test_ps_shows_no_exit_that_lacks_a_quorum`.

**Cost.** They show it one commit later.

**Second reader.** Froze two of three nodes just before nine programs ended, in one run. `ps` showed the third node's programs as
running and waiting for their log to be saved. After a kill of every part, all nine had ended. Cut no power, and did not try `inspect` or events.
