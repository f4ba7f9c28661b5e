# `feed` waited for an input that had ended, and `resume` ignored one in silence

**How it showed.** `feed --rest` to a process that was started with `/dev/null` waited for as long as that lived. `resume` with other input gave 0 and no word, if the process asked for no more.

**Found by.** An outside tester of the client libraries.

**Cause.** A command learned the state of the input only at the exit. `resume` cannot tell its own input from that of a loop around it, so it reads none unasked.

**Fix.** A feeder is told once the input has ended. `resume` says so if it leaves bytes unread for a process that has had input.

**Test.** `test_feed_refuses_to_add_to_an_input_that_has_ended`, `test_resume_tells_of_input_that_was_never_asked_for`.

**Cost.** `resume` says it for the same input too, and still gives the program's status.

**Failed attempts.** None.
