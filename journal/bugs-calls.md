# Bugs in the call protocol

| Symptom | Cause | Test |
|---|---|---|
| A program starts a waiting dequeue and a read on one handle, and closes it. The close never leaves, and the closed handle takes the next message off the queue. | Only the session cancelled waiters, when a close reached it. The gate kept the close behind the read, which the session kept behind the dequeue. | `test_a_close_cancels_a_waiting_call_even_with_a_read_between_them`; the search `calls.close.without_cancel_before_gate` |
