# A Python handler that raised as `dequeue` returned could lose the message

**How it showed.** A handler was made to raise at each of the 62 points in a `dequeue` where Python runs one. At 16, the message came back under a new ID.
It had left the queue, and the library had enqueued it again, so a kill in between would have lost it. At two more the message was
returned, and the handler's exception was dropped, as it would be for Ctrl-C or a `sys.exit` at SIGTERM.

**Found by.** A tester of the clients, by reading. It had been judged that no library could prevent it.

**Cause.** Collecting a result claims its message, and the library then decoded it in Python code. After that the call's finalizer ran Python code too, and
Python drops what is raised in a finalizer.

**Fix.** The library reads the result with `perdure_peek`, which claims nothing, and builds the message. The claim is the last step. It is made by unpacking an iterator:
CPython runs handlers after a call of C code, at a function's start and at a loop's end, but not after an unpacking or a return. So the next handler runs in
the caller, which has the message by then. A call that has ended has a finalizer of C code.

**Test.** `test_a_handler_may_raise_wherever_python_runs_one`. Its handler trips itself again, so it meets every such point.

**Cost.** One more system call for each take or dequeue in Python. It rests on where CPython runs handlers, and was tried on 3.11 only. A node of release 0.1.0 has no
`perdure_peek`, and the library then works as before. What the caller's own code drops is lost, as in `work(jobs.dequeue())` if the handler raises at the start of `work`.
If a second handler raises at the start of the clean-up after the first, the message stays hidden until the process ends.

**Failed attempts.** None. Blocking signals around the claim was rejected: another thread may take the signal, and Python still runs the handler in the main one.

**Second reader.** A tester had a timer's handler raise during takes and dequeues of up to 200 KB, through crashes and pauses, on SQLite and Redis. Each message came once and in order.
But `Handle.under` had come to use `copy.copy`, which fails as the interpreter ends. So a program that ended on a node of release 0.1.0 lost a message that it had fetched ahead.

**`work(jobs.dequeue())`.** An outside tester had a handler raise as `work` began, and the message was gone. The idea was to claim a message only when it is first read, and to give it back if it is dropped unread.
A trial with a stand-in object showed what its finalizer can know. It sees no exception in any case, and only the caller's bytecode tells a failure from a bare `jobs.dequeue()`, which must remove the message.
Nothing tells a `work` that raised at once from one that used the message as a token, without reading it, and raised later. So that would deliver some messages twice, and still lose one whose handler raises just after the first read.
Only the program knows when it has done with a message, and `ack` is how it says so. No fix was built then.

**The later fix.** The missing fact was whether a handler has raised, and only the handler can tell. So a dequeue in the main thread wraps the program's handlers (`python/perdure/_interrupts.py`).
If one raises before the thread's next call, and the message is then dropped with no attribute read, the library undoes the dequeue. A bare `jobs.dequeue()` drops its message before any handler can raise.
The server still has a claimed message until the next dequeue or close, so it returns to its place. After that it is enqueued again. If the process has changed anything since, as with a token, the node has it set aside.
`test_a_message_that_a_handler_drops_unread_goes_back` shows each. The first version opened its queue with `Queue.open`, whose close of the root handle erased the message.

It costs a look at 62 handlers for each dequeue, not measured. `signal.getsignal` gives the wrapper, so after a dequeue `asyncio.run` no longer recognises the default handler of SIGINT, and Ctrl-C raises in it as before Python 3.11.
A message that has been read is the program's to keep. So is one that follows both a change and a close.

**What that fix broke.** A tester of it passed a message to a forked child. The parent's copy stayed unread and went back at SIGTERM, so it was paid twice. No message goes back after a fork now, and the test's case with `fork` failed before.
