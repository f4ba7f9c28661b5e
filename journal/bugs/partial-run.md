# A failed `run --count` did not say what it had started

**How it showed.** One name was taken. The command started the others, and only advised another `--name`.

**Found by.** The review of release 0.1.0.

**Cause.** It returned at the first refusal, also of an upload.

**Fix.** It says for how many names it failed, and that the others are started. They are not undone, so that a repeat can complete an interrupted command.

**Test.** `test_a_run_of_many_says_that_it_started_the_rest`, which failed before.

**Cost.** None.

**Second reader.** With the middle one of three names taken, it started the other two and said so.
