# A fleet in a crash loop was healthy

**How it showed.** Six workers failed at every start while 20,050 jobs waited, and `status` said "The site is healthy."

**Found by.** A trial of the product as a new user.

**Cause.** The pause before a restart is the state `paused`, which is no problem, and a process that has used up its restarts has only exited.

**Fix.** Three failures in a row make a process stuck with the cause `crash_loop`, and that is an urgent problem. It lasts through the short runs between the pauses, so an alert that waits a minute does fire.

**Tests.** `test_a_crash_loop_is_a_problem_until_it_is_dealt_with_even_with_no_restarts_left`. It failed before.
