# The advised repeat of an upgrade left the old script running

**How it showed.** A script on a mount was edited, and its upgrade was interrupted. The repeat with `--skip-same` gave 0, and skipped those that had never been asked.

**Found by.** A tester of the operator's tools.

**Cause.** An equal Spec counted as "upgraded already", though it holds nothing of mounted or host files.

**Fix.** An upgrade without `--skip-same` first marks, in the log, each named process whose Spec would stay the same. A successor has no mark, and `--skip-same` skips no marked process.

**Test.** `test_skip_same_skips_only_those_that_the_repeated_command_has_upgraded`, which failed without the fix.

**Cost.** One more request for each process, and a record for each that is marked. A command that fails before its marks are made leaves nothing to repeat, so
`--skip-same` then goes by the Spec alone. After `--cancel` the marks stay, and cost a later `--skip-same` a needless restart.

**Failed attempts.** None.

**Second reader.** Edited a mounted script, upgraded four processes of which one was paused, and killed the site. The repeat with `--skip-same`
upgraded just that one, and a third command none. It was the same for processes that 0.1.0 had started, and a node of 0.1.0 was refused with nothing
changed.

**Later reader.** A process that was still watched got no mark, so after another edit the advised `--skip-same` gave 0 and left the previous script running. It is now marked too, and
a command that has waited out an earlier one's watch asks again (`test_skip_same_does_not_skip_one_that_was_watched_when_its_script_changed`, which failed before).
That costs a needless restart if an interrupted command is first repeated without `--skip-same`.

**Second reader.** In 46 rounds of edits, interrupted and overlapping commands and pauses, followed by one or two `--skip-same`, every process ran the newest script within 4 s.
Of overlapping commands, one sometimes failed with "another command has replaced it".

**A command that left no mark.** An outside tester had the first command fail on a dead node, and the repeat skipped the edited script. An upgrade now stores a digest of the mounted and host scripts that its
arguments name (`src/cli/processes/scripts.cc`), and `--skip-same` skips a process only if that is known to be the same. `test_a_script_on_a_mount_is_started_again` failed before.
It costs one more request for each process, and a read of each such file. A process that a plain `run` started from such a script has no digest, and is never skipped. An edit to an imported module is still unseen.

**Imported modules.** Before it skips a running process, its node now compares the code that the program has loaded with the host's and the mounts' (`process/pins/code_check.h`). Code that cannot be checked in about 5 s counts as edited.
`test_skip_same_sees_an_edit_to_an_imported_module` shows it. It costs a `stat` for each such file. Code is known by its ending, and a paused process is not checked.

A tester of that turned a link on a mount to a new release, which was missed. The link's target is now noted for each path of code through it (`test_skip_same_sees_a_mounted_link`).
