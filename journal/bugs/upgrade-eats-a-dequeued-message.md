# An upgrade dropped a message that was dequeued after the upgrade point

**How it showed.** A program passed its point with a dequeue in flight, was given the message, and then waited in a `take`. The upgrade went ahead, and nobody acted on the message.
A second thread that dequeued, beside the documented loop of takes, lost its message in the same way.

**Found by.** A tester of the clients. Release 0.1.0 has it too.

**Cause.** A wait in `take` counts as the point if the program has changed nothing since. The dequeue had been started before the point, so nothing after it looked like a change.

**Fix.** A point ceases to count when the program is given a dequeued message.

**Test.** `test_a_message_that_was_dequeued_after_the_point_is_not_left_behind`.

**Cost.** Such a program is upgraded at its next point.

**Failed attempts.** None.

**Second reader.** A tester upgraded two busy consumers four times each. One started its dequeue before the point, and both waited in a `take` before paying. Each of 500 messages was paid once.
