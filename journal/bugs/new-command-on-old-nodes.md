# A new command reported what a node of 0.1.0 had not done

**How it showed.** While a site was being upgraded, `upgrade` gave 0 and the old code ran on. `run --detach < FILE` gave 0, and the
process never got its input. `run --replace` reset the limits.

**Found by.** A tester of the operator's tools.

**Cause.** The old node ignores the fields that it lacks, and the command took its reply for consent.

**Fix.** The client sees from a survey that an owner is of 0.1.0, and refuses those requests before it sends them.

**Test.** `FirstRelease.IsNotAskedWhatItWouldOnlySeemToDo`.

**Cost.** Those commands wait for the end of the site's upgrade, or need the old program.

**Failed attempts.** None.

**Second reader.** Used the new command on three real nodes of 0.1.0. A plain `run` worked. `--replace`, and input from a
file or a pipe, were refused, also in the foreground. After an upgrade machine by machine, `--replace` and input from a file
worked, and a running program's journal and file were whole. Did not try `upgrade`.
