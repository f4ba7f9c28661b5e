# A killed taker that had changed nothing had its message set aside

**How it showed.** A process took a message while it held a file lock, and was killed while its servers were down. It had
changed nothing since the take, yet the message was set aside and did not return. Release 0.1.0 returned it.

**Found by.** The outside check, as the promise `let-go`.

**Cause.** An exit waits for its locks to be released. After 2 s `kill` drops the life and ends the process from its log.
Any write in that log, even the take itself, made what the taker had done unknown.

**Fix.** A life that has caught up knows at least all that its log holds, so its account of the takes goes into the last checkpoint.

**Test.** `test_what_a_taker_has_done_is_known_though_its_exit_waits_for_a_server`.

**Cost.** None. A taker that is killed while parked or resuming is still unknown.

**Failed attempts.** None.

**Second reader.** Ran the outside check, which still broke `let-go`: the close of a dying taker's idle TCP connection counted as a change.
It no longer does (`test_the_close_of_an_idle_connection_is_no_change`).
