# A repeated `run --replace` ended what it had just started

**How it showed.** An interrupted `run --replace` was repeated. It killed the new process, and the job paid again.

**Found by.** The review of release 0.1.0.

**Cause.** Nothing told a repeat from a second replacement.

**Fix.** The process's base notes that its command has not finished. A detached command acknowledges once it has printed the names. One in the foreground does so
once it has shown the process's end. Until then the same command is a repeat, and says so. A detached one never repeats one in the foreground. A parked or killed process is always replaced.
A `run` that leaves out a variable which the first one gave is no repeat either.

**Test.** `test_an_interrupted_replace_can_be_repeated`, `test_a_repeat_joins_a_replace`, `test_a_run_that_leaves_out_a_variable`,
`test_a_detached_replace_is_no_repeat`, `test_a_replace_whose_end_nobody_saw`.

**Cost.** One more request and base for each replacement. Not measured. A new field that older releases ignore.

**Rejected.** To take every equal `--replace` for a repeat would leave an edited script undeployed, and skip a nightly job.

**Second reader.** Under kills and freezes, 11 repeats of a detached command were recognised, and none paid twice.
Found two holes in the first fix, where a command in the foreground counted as unfinished while its process ran.
No later replacement of a service took effect, and the repeat of a job that had exited paid again. Both are mended.
Another ended a foreground replacement in several ways, edited its script and gave it again. It started afresh after a closed
pipe, Ctrl-C, a failure and a signal to the process. After `SIGTERM` or `SIGHUP` to the command it said that it was a repeat, and
the old script ran on.

**Later.** An outside tester showed that last case with status 0. `run --replace` now stores [a digest of its scripts](skip-same-skips-too-much.md), and a command with another digest is no repeat
(`test_a_replace_with_an_edited_script_is_no_repeat`, which failed before). Only files with `#!` or a script's extension count: a digest of every named file would include the job's own output, and its repeat would pay twice.
If the script cannot be read, the command is still taken for a repeat, and says so.

**Modules.** In 0.3.1 a repeat also ignored an edit to an imported module, and gave 0. The node now compares the code that the process has loaded with the files, as `upgrade --skip-same` does.
A process that ends before its command has acknowledged it keeps that list in its last checkpoint, since its image is gone by then. One that is resuming is waited for, for a minute.
Changed or unchecked code gives 1, and does not start afresh as an edited script does. Modules on mounts are judged by size and time, and a program may rewrite its own, so to replace on that evidence could pay twice.
The cost is that a repeat is refused for a paused process, and for one that ended under 0.3.1. `test_a_repeat_is_refused_if_a_module_has_changed_or_cannot_be_checked` has the four states.

**Second reader.** Python's imports were checked from three working folders, an unchanged repeat passed after a crash, and one whose server was down gave 1 after 62 s.

**Relative paths.** Code that was loaded by a path relative to a folder on a mount was forgotten when that folder was closed, as at the process's end. The repeat then gave 0 and the old output
(`repeated-replace-misses-a-module-of-a-left-folder`). To call such code unchecked would refuse unchanged repeats. It is now looked for under the path that the folder was opened by.
That alone would report a change whenever a job removes or renames its own build folder, so the job's own changes drop what is below them, through whichever folder they are made
(`test_a_repeat_is_not_refused_for_code_that_the_job_itself_has_removed`).
