# An upgrade lost a signal

**How it showed.** A worker blocked `SIGTERM` during a job. `kill --signal TERM` gave 0, an upgrade followed, and neither program got the signal.

**Found by.** The review of release 0.1.0.

**Cause.** Pending signals ended with the old kernel.

**Fix.** No upgrade point counts while a command's signal is pending. To pass it on was rejected: it would reach the new program before that has a handler, so a `SIGHUP` for a reload would end it.

**Test.** `test_the_old_program_takes_its_signal`, which failed before.

**Cost.** A program that never takes its signal is never upgraded. The command says that it waits, and fails at `--timeout`.

**Second reader.** A blocked `SIGTERM` held up the upgrade after a crash, a checkpoint and a pause, in an idle `take`,
and in a watched program. A program that was held at its point took its signal. One that a shell has taken, and whose
trap waits for a child, still ends with the shell.
