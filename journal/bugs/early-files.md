# Bugs in files on mounts

| Symptom | Cause | Test |
|---|---|---|
| A write failed on the server, and the process exited with 0 | `Vfs::drain` reported the failure as an event and then succeeded. A failure after `dup2` had closed the file was not even kept. | `test_a_failed_write_that_the_program_never_heard_of_is_in_its_status` |
| A storage server under `ulimit -f` died at a large write | `fallocate` with `KEEP_SIZE` ignores that limit, so the intent committed, and applying it raised `SIGXFSZ` | the same |
