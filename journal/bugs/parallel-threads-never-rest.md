# Busy parallel threads kept their process from every checkpoint

**How it showed.** Under `--parallel`, eight threads mapped and unmapped large blocks. `perdure checkpoint` hung, and no output
came. A busy machine hid it.

**Found by.** The review of release 0.1.0, where it froze the whole node. This rest of it showed in a run of every case.

**Cause.** A checkpoint is taken, and commands are heard, when no thread waits to be served. While one was served, the next had
always trapped.

**Fix.** After 50 ms with no such moment, the threads are halted, as they are for a checkpoint.

**Test.** `test_threads_that_are_never_all_out_of_system_calls_get_checkpoints`. Without the fix it failed two runs of three.

**Cost.** Such a program's threads stop together every 50 ms. That was not measured.

**Second reader.** Nobody has tried to break it.
