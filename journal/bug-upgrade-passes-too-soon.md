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
