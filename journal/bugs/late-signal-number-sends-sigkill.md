# `kill NAME -15` sent SIGKILL

**How it showed.** The workers were killed, and the command then said that no process is named -15.

**Found by.** An outside tester of the client libraries.

**Cause.** Only the first word was read as a signal.

**Fix.** No name starts with a dash, so such a word is the signal wherever it stands. A second one is refused before anything is sent.

**Test.** `test_a_signals_number_may_follow_the_names`.

**Cost.** None.

**Failed attempts.** None.
