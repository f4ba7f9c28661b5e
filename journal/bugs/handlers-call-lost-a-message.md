# A signal handler's call lost a dequeued message

**How it showed.** A Python consumer's handler made one call to a server, and then raised. With a timer aimed at the return of `dequeue`, 168 to 240 of 3,000 messages were neither read, nor waiting, nor set aside.

**Found by.** A tester of the clients and connectors.

**Cause.** The library takes a thread's next call as proof that the program has its last message. It also did so for a handler's call, fork or upgrade point, which prove nothing about the code that the handler interrupted.

**Fix.** `run_handler` puts that message aside while a handler runs. If the handler forks and returns, the message is claimed then, since the child may use it.

**Test.** `test_what_a_handler_does_claims_no_message_of_the_code_that_it_interrupted`, and `handler-that-makes-a-call-loses-a-message`.

**Cost.** An upgrade point in a handler is not reached while the interrupted code has an unread message. If a handler forks and then raises only in the parent, the message goes back, though the child may go on to read its copy.

**Failed attempts.** The first version called the handler with `*arguments`. Python looks for signals after such a call, so a handler that trips itself never returned, and four older tests failed.
