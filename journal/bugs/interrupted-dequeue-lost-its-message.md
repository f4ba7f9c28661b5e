# Ctrl-C just after a Python `dequeue` lost the message

**How it showed.** A handler raised before the program had read its message, which the docs say then goes back or is set aside.

- If a `with` closed the queue and the program then wrote anything, the message was gone.
- With no write, it came back under a new ID and without its key, so its sender never got a result.
- If a daemon thread kept it alive, or the program left by `os._exit`, it was gone too.

**Found by.** A tester of release 0.4.0.

**Cause.** The library claimed the message as `dequeue` returned, and undid that from a finalizer. Any close or other dequeue in between let the server erase it, and Python does not always run finalizers.

**Fix.** The claim now waits until the program reads the message, drops it, makes its next call, forks, reaches an upgrade point or exits (`python/perdure/_unclaimed.py`). Until then the runtime holds it as peeked at, and already returns it or sets it aside at any ending.
If a handler has raised and the message is dropped, the new `perdure_abandon` does the same at once. `perdure_give_back` would not do, since it returns even a message that may have been acted on. The library's own undoing is deleted.

[An earlier trial](handler-at-a-dequeues-return.md) rejected a late claim because a finalizer cannot tell a failure from a bare `jobs.dequeue()`. The wrapped handlers now tell it.
A call that takes the claim back was the other option. It leaves a race with other threads' calls, which carry the claims.

**Test.** In `tests/e2e/test_python_signals.py`: `test_a_message_that_a_handler_drops_unread_goes_back`, whose case with a close now demands the old ID, `test_an_interrupted_message_needs_no_finalizer_to_go_back` and `test_a_message_that_goes_back_keeps_its_key`.

**Cost.** [One more system call](unread-message-counted-as-a-waiting-result.md). A message that is still unread at a kill or at `os._exit` now goes back or is set aside, where it used to count as delivered.
