# Tests that failed now and then by their own fault

**Found by.** Repeated and full runs of the tests on a busy machine.

| How it showed | Cause | Fix |
|---|---|---|
| `site.processes()[name]` raised `KeyError` under load, as in `test_two_large_processes_on_one_node_are_parted` | During a hand-over `ps` leaves a shard out and says so. The fixture ignored that | `Site.processes` waits until no shard is missing |
| The tests of who may use the site's ports were refused a connection | `up` does not wait for etcd, and they dialled it before it listened | `Site.await_etcd` |
| `timers` printed another line than on Linux | It read the process's CPU clock before the thread's, and allowed 1 ms between them | It reads the thread's first |

**Test.** Each of those tests itself. **Cost.** None in the product. No limit, load or assertion changed.

`test_a_frozen_server_is_named_with_the_file` expected its writer to be stuck in a `write`. Since `fsync` became a call of its
own, the server may freeze in that one, so the test now takes either name.

`test_each_line_comes_once_and_follows_from_those_before` failed at a load of 150. Its program outran the crashes four times,
so the driver fell back to running it in a loop, and demanded equal rounds of a program that prints the clock. Each such round
now has to pass the test's own check.

**Second reader.** Read only the last two changes, and found both tests as strict as before.

`test_a_site_that_is_stopped_right_after_a_purge_holds_nothing_of_it` once did not find its secret in the blobs before the purge.
Its token never reached the program, for want of `--env`. That left only the argument, in compressed pages, and a random one that
repeats four characters is not stored as it is. The token is now passed, so the purge must erase output and journals too.

`AResumedProgramIsSurveyedAgainOnlyAfterAMinuteOrMore` failed 31 runs in 960. Linux does not flush the TLB when it clears the marks
of use, and the test's pretended minutes pass in milliseconds, so the survey missed pages. The test now has the TLB flushed, and failed none of 640.

`test_a_process_that_the_host_keeps_killing_is_parked_with_its_state_kept` once found no pid to kill. A parking is shown only once it
is committed, and until then the process is listed as running with none. The test now waits for a pid or the parking.
A second reader found it as strict. Its assertions and its limit of time are the same, and it still kills every pid that it is shown. A process that
stays running with no pid fails the wait, and one that is never parked still never ends the loop.

`Allocations.AWarmCallMakesNone` failed about one run in 300 on a busy machine. An abort at the allocation showed the test's own stand-in for the network growing its buffer, for a message that was longer than those of the warming rounds.
The channel's timers had been suspected first, wrongly. That buffer is now reserved, and 100,000 runs passed under load. Every allocation of the product is still counted.

`test_two_sqlite_writers_share_a_database_through_crashes` twice passed the 120 s that any one command may take, with a pinned server, beside the other tests. It takes 26 s alone, as under 0.3.1.
Each of its 200 transactions makes about 40 syncs on the server, and the node's commits between them, so its time is the disk's: with no crash and a busy machine, 100 took 23 s.
That limit is meant to end a hang, and not to judge speed. It now applies to each growth of the database. The transactions, the crashes, the seed and the checks are the same.

**Second reader** of the last two changes. The allocations test is as strict: the reserved buffer is the stand-in's, and any other allocation in a warm round still fails it.
The SQLite test is as strict about answers, since the writers must both succeed and the same rows are demanded. A hang still fails it within 120 s, because the file grows about every four rows.
It no longer notices a run that is only slow, which that limit was never meant to judge.

`ReplacedServer.OfTwoHalvesOnlyOneAdmitsAFolder` expected the original folder to be admitted, though its twin could reach the shard's quorum too. The twin is now cut off from it.
A second reader found the assertions unchanged, but the case in which both reach the quorum lost. `OfTwoFoldersThatBothReachTheQuorumExactlyOneIsAdmitted` now has that case, and lets either win.

`BehavesAsOnLinuxThroughCrashes/rules` failed once, because its run on the host's own kernel differed. Linux lets the parent of a `vfork` go on just before the child's exec bars `setpgid`. On a busy machine that call succeeded 153 times in 6,000.
Waiting for a close-on-exec pipe still left 2. The test now waits for the new program's first output, which left none in 24,000. It compares the same calls.

`test_a_temporary_file_can_replace_one_of_the_hosts[/tmp]` failed once, beside builds and twelve sites on the same disk. Its result was right, but an `open` took about 15 s, so the command printed a notice. The parts' logs show nothing.
A slow sync of the host's disk is a guess. **The cause is not shown,** and 40 repeats passed.
