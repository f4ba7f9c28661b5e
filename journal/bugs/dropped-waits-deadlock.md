# Two dequeues in flight on an empty queue could not be dropped

**How it showed.** A function with two `start_dequeue` calls in flight returned, in Python or C++. The program then waited until somebody enqueued a message.

**Found by.** A tester of the clients. Release 0.1.0 has it too.

**Cause.** Both languages destroy the later call first, and its destructor waited for its outcome. A cancelled write keeps its place, which was behind the first, and only the next destructor would cancel that.

**Fix.** `perdure_give_back` abandons a wait for a message that stands behind another on its handle. The node cancels it, and returns any message that it gets all the same.

**Test.** `test_waits_on_an_empty_queue_can_be_closed_last_first`.

**Cost.** Such a call stays in the node until the one ahead is answered, so after 1,024 the next waits as before. An explicit `wait` after a `cancel` still waits for that.

**Failed attempts.** None.

**Second reader.** A tester dropped two to four pipelined takes and dequeues in various orders while messages arrived, through crashes, on SQLite and Redis. No message was lost or reordered, and nothing hung.
