# `logs --follow` missed a name that ran again, and made up a line at a gap

**How it showed.** Under a pattern, nothing more came from a process after `restart`, `run --replace`, or `rm` and `run`. Where retention cut the output, the start of a line was printed as a whole one:
`3735` followed `37349`. Nothing was said of a tail that retention had shortened, or of newcomers past the limit of 1,000.

**Found by.** A second reader, following `seq` under `--keep-output`.

**Cause.** The command kept a set of the names that it had ever opened. A gap ended the lines under way, as the end of the output does.

**Fix.** It remembers each name's origin, state and offset, and reads on if they change. A gap drops the lines under way. Both omissions are now told.

**Tests.** `test_following_a_pattern_takes_up_a_name_again_after_a_restart_or_a_new_run` and `test_a_gap_is_told_and_the_line_that_it_cuts_off_is_left_out`. Both failed before.
