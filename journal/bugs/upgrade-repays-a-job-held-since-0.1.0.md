# An upgrade had a job that was held since release 0.1.0 paid again

**How it showed.** Under release 0.1.0 a second thread or a child took a job and paid, and the process was checkpointed. Perdure was upgraded, and then the program.
The first thread's point counted, the job returned, and the new program paid it again.

**Found by.** A second reader of [the fix for other threads' jobs](upgrade-repays-other-threads-job.md).

**Cause.** That release's checkpoints name no takers, nor say which calls in flight are takes. The kernel took no record for no holder.

**Fix.** The servers were asked already whether such a process holds anything. Unless they all deny it, its farewell now judges its messages as an exit does, which sets aside those from 0.1.0.
A program that has never had a second thread or a child still vouches for its own. A queue server of 0.1.0 sets nothing aside, so with one the upgrade fails, and says why. A silent one is asked until it answers.
A take that was in flight is known again from the table of calls, so its taker is noted.

**Test.** `test_an_upgrade_sets_aside_a_job_whose_taker`, `test_a_job_whose_taker_is_unknown_is_set_aside` and `test_a_take_that_has_waited_since`, on a site that 0.1.0 stored. Each failed before.
A Python worker with a ledger paid twice before and once after, also with `--parallel`. The refusal with an old server was run that way too, and has no test.

**Cost.** At its first upgrade such a process may leave a job for an operator that its thread would have finished, or had vouched for. A silent queue once held it at its point for good. Now that no server of 0.1.0 can be running, it is assumed after 5 s to hold a message, and the upgrade goes on.

**Failed attempts.** The first fix went on after 5 s of silence, and a frozen server of 0.1.0 then handed the job out again. To bar the point would never upgrade a process whose taker has died.

**Second reader.** A Python worker was begun under release 0.1.0, crashed, resumed by the new one, and upgraded twice. A job that its second thread had held was set aside.
With no job held, the upgrade waited out 12 s in which the queue's server was frozen or down, and then succeeded. Each of 20 jobs was done once in each of these three runs. A queue server of 0.1.0 at the upgrade was not tried.
