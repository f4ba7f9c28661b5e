# A `run` with other piped input was taken for a repeat

**How it showed.** `zcat day2.gz | perdure run -d --name load` gave 0 while the job of day 1 ran, and day 2 was never loaded. So did a foreground `run`, `resume` and `feed`.

**Found by.** A tester of the operator's tools.

**Cause.** A fed input was compared only when the process wanted more, and with `--detach` only by a feeder whose refusal nobody saw.

**Fix.** A checkpoint says how much input the process has had, its digest, and whether it has ended. A repeated `run` takes one, and compares before it gives 0.
It is refused while another command feeds the process. `feed` compares when the process exits.

**Test.** Five tests in `tests/e2e/test_input.py`, from `test_a_repeated_run_is_refused_another_input_than_the_one_that_has_ended` on, which failed without the fix.

**Cost.** Such a repeat takes a checkpoint, and waits up to 7 s to see whether the last feeder is dead. It is refused beside a live feeder even with the same input.
An idle pipe delays a repeat or a `feed` by a second, and then counts as no input, unless a checkpoint shows that the repeated `run` had some.
A repeat that has merely inherited a busy pipe is refused too, and needs `< /dev/null`. `resume` still ignores an input that its process never asks for, and gives the program's status.

**Failed attempts.** At first `resume` compared at the exit too. In `while read name; do perdure resume $name; done < names` it swallowed the list, and gave 1 for a job that had succeeded.
Nothing tells such a list from another day's input. `test_resume_leaves_alone_an_input_that_its_process_never_asks_for` keeps that out.

**Second reader.** Found that loop, and the refusal of a repeat in another.
A repeat with the same input went on after a pause and after a crash, with the right count of lines. The first loop passes now.

**Later.** In 0.3.1 `resume` only warned of such input, and gave the program's status, so a script took Tuesday's data for loaded. To peek with `tee(2)`, and take the input for a loop's only if the
parent has the same one, was weighed and not built: `ssh host perdure resume` has another. So the guess is gone. `resume` now compares at the exit as `feed` does, and a loop needs `< /dev/null`, which the refusal says.
A false error is better than a false success. `test_resume_checks_an_input_that_its_process_never_asks_for` is the earlier test reversed, and `resume-ignores-other-input` shows the case.
