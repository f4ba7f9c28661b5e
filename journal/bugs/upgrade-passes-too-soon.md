# `upgrade` reported a program that had not passed its watch

**How it showed.** It gave 0 for a process that was paused in its watch, and later went back to the old program. It also passed a program that had exited with 1, while a frozen server held up its last write.

**Found by.** The review of release 0.1.0.

**Cause.** The command counted a paused process as upgraded. The node counted any life that had lasted long enough.

**Fix.** A paused process is reported as paused, with status 1. A program passes only while it runs, and not while a call that it made in its watch is unanswered. The time that it waited is given back to the watch.

**Test.** `test_a_process_that_is_paused_in_its_watch`, `test_a_program_does_not_pass_its_watch`.

**Cost.** A watch may last half a second more. A server that is down holds it up, and the command says so.

**Second reader.** Paused a process in its watch, and interrupted a command in another's. Each repeat with `--skip-same`
gave 1, for the pause or for the later failure.

A tester then had `sh -c 'sleep 15 & exit 3'` rolled out to a whole fleet, since a job lasts until its children end. A first process
that fails now fails the watch (`test_a_program_fails_its_watch_though_a_helper_outlives_it`).

A tester of the operator's tools had a failing program pass, because its node froze for the whole watch, or took that long to store a host file of 400 MB for it.
Each review of a watch now gives back any gap over 0.5 s since the last, and the time since then if the program waits for the host's files, up to a minute of that in all.
`test_a_freeze_does_not_count_for_the_watch` failed before. The large file has no test here: the tester's case failed before, and passes now.
With the default watch, upgrading an idle Python worker took 2.5 s instead of 2.2 s, and one that looks up host files without a break 6 s (one run each, on a busy machine).

A busy host did the same: ten workers on one core beside three spinners were all "upgraded" to a Python that fails at an import. Until a program first passes an upgrade point,
time in which it is not blocked now counts only as far as it was given CPU time, within that same minute. All ten were then undone. After the first point a wait for a core still counts,
or else a worker that is busy with calls, and uses little CPU time itself, would be watched for a minute.

**Second reader.** Every watch ended, and a failing program was undone. On a busy machine the default watch took 2.3 to 3.2 s for sleeping, spinning and idle programs.
For those with no upgrade point it took 4.4 s with a loop of shell commands, 4.8 s of calls, 9.1 s of `getppid` and 12.5 s of journal appends, where each had taken about 2.2 s (one run each).

**After the first point.** An outside tester had a program pass its point, compute for 0.5 s on a crowded core, and fail. It passed its watch. Time now counts only as far as the program was given CPU time
whenever two reviews in a row find it at work, which is seldom so for a worker that is busy with calls. `test_a_freeze_does_not_count_for_the_watch` has such a case, which failed before.

**An outage within the watch.** Amid kills and freezes, an outside tester saw one of 266 failing programs pass a watch of 1 s. That run was not explained, but two holes were found that would do it. A wait for a server was given back only if it outlasted the watch, and a freeze still used up 0.5 s.
Before the first point, every wait that two reviews in a row find is now given back. After it, each review extends the watch for the oldest such call. A freeze is given back whole.
`test_an_outage_that_ends_within_the_watch_does_not_count_for_it` failed before. A program with no point, whose calls each take over 0.25 s, may be watched for a minute more.
