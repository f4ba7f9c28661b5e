# `down` missed the parts that a failed `up` had just launched

**How it showed.** `up` failed because one part had ended. A `down` straight after it failed with a false word about another folder, or gave 0 and left parts running.

**Found by.** A run of the tests under load.

**Cause.** A part is found by the lock on its folder, which it takes itself. A failed `up` returned before the others had theirs, as did `up --no-wait`.

**Fix.** Whatever launches parts waits, however it fares, until each holds its folder or has ended.

**Test.** `test_up_returns_only_once_its_parts_can_be_found`, which failed before in both forms.

**Cost.** `up --no-wait` takes as long as its parts need to load. An `up` that was killed within that moment still left the gap.

**Failed attempts.** None.

**Second reader.** Gave `down` straight after ten failed `up`s of 16 parts, and after 15 `up --no-wait`s of six. No part was left running.

**A second fix.** The same gap opened while a keeper restarted its member of etcd for a new key. In a run of `tests/check`, an `up` from another network namespace launched that member
meanwhile. It took the folder, could not listen, and ended, and so did the keeper's, which had found the folder taken. The check was right to expect that `up` starts nothing.
A launcher, and a keeper before it kills etcd, now lock a byte of the part's log. The lock passes to the new process, which drops it once it has the folder. `up` and `down` wait for that.
The test is `test_a_part_that_is_about_to_run_is_stopped_though_its_launcher_has_died`. Having the keeper try again was dropped unbuilt: it could undo a `down`.
