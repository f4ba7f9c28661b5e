# An upgrade had another thread's paid job paid again

**How it showed.** Two threads each ran the documented loop of point, take, transfer and ack. One reached its point while the other had paid and not yet acknowledged. The new program paid that job again.

**Found by.** A tester of the clients. Release 0.1.0 has it too.

**Cause.** An upgrade returns every taken message as untouched, since its program has chosen the point. But any thread's point counted for all.

**Fix.** The kernel notes which thread was given each taken message. A point does not count while another thread or child holds one.

**Test.** `test_a_point_does_not_count_while_another_thread_holds_a_job`.

**Cost.** A pool that is never idle is not upgraded until its threads stop taking, as they can when `upgrade_wanted()` is true. A job that the thread at the point has taken and passed to
another thread is still that first thread's to vouch for. Messages that were taken under release 0.1.0 are not known.

**Failed attempts.** None. Setting such jobs aside was rejected, since each upgrade of a pool would then leave work for an operator.

**Second reader.** A tester upgraded eight kinds of worker four times each, with threads, children and executors, before and after a crash. Each of 960 jobs was paid once.
But a job whose `ack` had been refused no longer counted as held, and was paid again. And a job that a dead child had taken on an inherited handle barred every upgrade.
A thread's ack was refused under a lease that had lapsed, and its job was paid again. A message now counts as held until the program has been told
that the server let go of it, and the test has such a refusal.

**What the fix broke.** A job that a child or thread had taken before it ended barred every point. To forget it would repeat a payment that its taker had made.
Now a point counts if all held jobs are such, and the farewell judges them as an exit does: set aside if anything has changed since, and else returned.
An ended thread may only have fetched its job for another, so then the program must also be waiting in a `take`. If that other thread has yet to finish the job, it can be set aside.
A queue server of release 0.1.0 sets nothing aside, so its jobs still bar the point (not run). `test_an_upgrade_judges_an_ended_takers_job_as_an_exit_does` failed before, and `test_a_busy_program_is_not_upgraded_with` is for the other side.

A job whose `ack` another thread had started, and never read, barred every point too. A point now takes account of acks that have succeeded
(`test_an_ack_lets_go_of_a_job_though_its_result_is_never_read`, which failed before).

**What it missed.** A job that another thread had only read with `perdure_peek` did not count as held. It does now, until it is given back
(`test_a_point_does_not_count_while_another_thread_has_peeked_at_a_job`, which failed before).

**Second reader.** Workers whose children or threads left jobs behind, or never read their acks, went through about 170 upgrades amid crashes and stalls. Each job was paid once or set aside.
But a job that a dead child or another thread had taken under release 0.1.0 returned at the first upgrade of its program, and was paid again: that release's checkpoints name no holders. [That is mended](upgrade-repays-a-job-held-since-0.1.0.md).

**A job that was passed on.** An outside tester had the thread with the point take a job, and another pay for it. It was paid twice. The kernel now notes whether anybody but a job's taker has changed something since the take.
If so, the taker's point does not count while it holds the job. Once it is the only thread again, the job is treated like that of an ended thread.
`test_a_point_does_not_count_while_another_thread_acts_on_the_takers_job` failed before. The cost: a point in the middle of a job does not count if a logging thread or a `tee` has written since the take, so such a program is upgraded between jobs.
A taker that makes the change itself, and leaves only the ack to another thread, still vouches for the job. While a job is held, each system call asks twice whether anything has changed. That was not measured.

**That fix was undone** while other threads run, and its test is expected to fail. It also barred a worker that holds a job across its point beside an unrelated paying thread,
so the traced load's upgrades hung. One thing left to try is not to count threads that also make changes while no job is held.
