# A repeated `run --replace` ended what it had just started

**How it showed.** An interrupted `run --replace` was repeated. It killed the new process, and the job paid again.

**Cause.** Nothing told a repeat from a second replacement.

**Fix.** The process's base notes that its command has not finished. A detached command acknowledges once it has printed the names. One in the foreground is unfinished
for as long as its process runs. Until then the same command is a repeat, and says so. A parked or killed process is always replaced.
A `run` that leaves out a variable which the first one gave is no repeat either.

**Test.** `test_an_interrupted_replace_can_be_repeated`, `test_a_repeat_joins_a_replace`, `test_a_run_that_leaves_out_a_variable`.

**Cost.** One more request and base for each detached replacement. Not measured. A new field that older releases ignore.

**Rejected.** To take every equal `--replace` for a repeat would leave an edited script undeployed, and skip a nightly job.

**Second reader.** Nobody has tried to break it.
