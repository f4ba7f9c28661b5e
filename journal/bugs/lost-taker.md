# A process that was lost with its disk kept its message

**How it showed.** After `shard accept-loss` the process was gone, and its job stayed taken for good.

**Found by.** The review of release 0.1.0.

**Cause.** Only a process's own shard tells its servers of its end.

**Fix.** A queue server lists its takers. For each that its shard does not have, the owner logs an ended process and says farewell, so its messages are set aside. `kill NAME` does that for a name that it does not find.

**Test.** `test_kill_sets_aside_the_job_of_a_process_that_was_lost`.

**Cost.** A `kill` that fails asks the queue servers too, for a second at most. Only those in site.toml are asked. Leases and locks run out by themselves.

**Second reader.** Read only, and found no fault.
