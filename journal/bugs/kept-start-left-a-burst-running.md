# A call that the stub started left a burst of writes running

A program that mixed small writes on a mount with `start_transfer` was parked as diverged after a crash.

Any outward system call ends [a burst](../early-writes.md). A start that the stub has kept does not pass through the dispatch of system calls, but in a replay it does.
So the live run gathered writes that the replay made one by one. It was found by asking which paths avoid that dispatch, and no release had it.

A kept start now ends the burst and drops what was read ahead, and the stub takes no output during a burst. `test_calls_between_writes_are_replayed_as_they_ran` failed before.
