# A message that was read after its queue's close stayed taken

**How it showed.** A Python program dequeued in a `with` block, and read the message after it. The job showed as `taken` for as long as the process lived, so waits for it ran out.

**Found by.** A tester of the clients and connectors.

**Cause.** A queue learns of claims from the next dequeue, close or end. The close had come before the claim. That order was always possible with `start_dequeue`, and an unreleased fix made it usual.

**Fix.** If the dequeue's handle is closed already, the runtime closes a spare one, which carries the claims.

**Test.** `test_a_message_that_is_read_after_its_queue_has_closed_counts_as_dequeued`, and `read-message-of-a-closed-queue-stays-taken`.

**Cost.** One more call for each such message.

**Failed attempts.** None.
