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

**What that fix broke.** The traced load's relays hold a job across their point beside an unrelated paying thread, and their upgrades hung on a busy machine. The fix was undone for a while.
The records of six such runs show the cause. The relays kept coming to their points, but calls took some 200 ms, and the other thread had paid since the take in 186 of the 187 rounds of r3, which none of the six had upgraded.

**The lull.** The bar is back. While an upgrade is wanted of a thread that holds jobs across its point, the other threads' changes now wait from its next take until that point (`kernel/lull.h`).
The point is then true, whether or not the job was passed on. The wait ends after 3 s, since the taker may need one of them.
`test_a_job_is_held_across_a_point_beside_a_thread_that_keeps_paying` failed with the bar alone, under `--parallel`. Its serial twin then got through by luck.
Once a thread has acknowledged another's job, a taker's own changes bar its point too (`test_a_taker_that_leaves_its_acks_to_another_thread`, which failed before). Nothing shows that of a program's first job.

| Rejected | Why |
|---|---|
| Not to count threads that also make changes while no job is held | A pool's thread that journals its start, or a line after each ack, would pass for unrelated, and pay twice |
| To follow wake-ups from the taker | Python's own lock wakes every thread, and a thread that polls a list is woken by none |
| To set the job aside | Each upgrade of a relay would leave work for an operator |

It costs a log entry at each point at which a program with several threads holds a job. A taker that needs over 3 s from its take to its only point, beside a busy thread, is not upgraded.

**A program's first job.** Until some taker has acknowledged a job that it had worked on across a point, such a job now bars the point while another thread of its process is busy, for 30 s from its first point.
`test_a_first_job_whose_ack_is_left_to_another_thread_is_not_returned` shows it. A bar with no limit was rejected: a solver with threads that hands one long job to its successor would never be upgraded. So a later ack is still missed.

**A refused ack.** An outside tester had the thread at the point hold a paid job whose ack had given `ENOLCK`. It is now judged as at an exit (`test_a_paid_job_whose_ack_was_refused_is_set_aside`).

**A pool that is never idle** was never upgraded. While an upgrade is asked for, a thread that has taken a job since its last point now waits there for the others, for up to 15 s in each minute (`kernel/intake_pause.h`).
It also waits for what follows their acks, or the upgrade would always cut that off. `test_a_pool_that_is_never_idle_is_upgraded_between_jobs` shows it.
It costs a log entry at each such point while another thread holds a job. A pool with a job that never ends loses a quarter of its time for as long as the upgrade waits.

**The fix after 0.3.1.** The wait of 30 s for a late `ack` was a guess, and so was what the program's earlier jobs showed. Now no point counts while a job that its taker has worked on is held beside any other thread or child.
A program that stops amid a job calls `release()` first. The test is `test_no_point_counts_while_a_paid_job_is_held_beside_a_thread_or_child`.

**What that fix broke.** The traced load's relays change something between their take and their only point, and acknowledge the job themselves afterwards, beside a paying thread. None could be upgraded any more.
The outside check reported `progress` in both runs of seed 26751, since `upgrade` gave no answer in 90 s.

| Option | Verdict |
|---|---|
| Keep the bar, and give the relays another point | It closes every case. But a program that 0.3.1 upgraded rightly would hang its upgrade, and a fault test's load would change to suit the product |
| Set the job aside | Each upgrade of a relay would leave work for an operator |
| **Count the point once a taker has acknowledged such a job itself, while no thread has acknowledged another's** | Chosen. The wait of 30 s stays removed, so a first job's late `ack` is never missed |

One case is open again, as it was in 0.3.1: a program that has acknowledged a job after a point, and is upgraded during its first hand-over of an `ack`. Until that `ack`, it makes the same calls as a relay.
`first-handed-over-ack-is-missed` in `tests/known_issues` shows it. The relays' case is `test_a_taker_that_acks_its_jobs_after_its_point_is_upgraded_beside_a_thread`.

**Second reader of the exception,** by reading alone. It admits no upgrade that 0.3.1 refused, and both of its flags are in the checkpoint. But it is wider than the table says:

- A `release` or a setting aside after a point counts as an `ack` does, from the moment that it is started, even if it then fails.
- One such job, of any thread or child and from any queue, opens the exception for the rest of the program's run. That includes a job from before the program had a second thread.

So a program that has once released a job after a point can also have its first handed-over job paid twice. The manual now says so.
The new test has only the side on which the point counts. No test was added for the rule that another thread's `ack` closes the exception again.

**The exception was taken out.** A job that is paid twice is worse than an upgrade that waits and says why, and the relays broke the new rule, so their load had to change.
Each relay now takes turns in three manners: the old order with no second thread, the take just before the point beside the paying thread, and the take after the point. `first-handed-over-ack-is-missed` passes.

The second manner still hung, which showed another bug. The flag that says "something has changed" is read only while a job is held, so a change from *before* a take was put down to that job.
The take now clears it, under the new emulation only. `test_a_change_before_a_take_is_no_work_on_its_job` hung without that.

A second reader found a first version of this load weaker, since it had no worked-on job and chose its manner at random, and found that the flag was cleared in old logs too. Both are mended, and the result was not read again.
One handover no longer has a held message, writes in flight and a second thread all at once.
