# A move before a scenario's last step left no time to resume

The checker judged a process by the life that ended its time down, and asked that this life still ran when the clock started. If a short move had ended it before the scenario's last step, the process counted as never back.
It was found in a run with a restart, then a slow machine that shed its shards, and then a last step. The verdict was right, but `back_s` and `resume_s` were null.

The checker now follows such moves to the life that ran when the clock started. `AProcessThatCameBackAndMovedBeforeTheLastStepIsBack` failed before, and the same record now has a time until back.
