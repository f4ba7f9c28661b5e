# `down` missed the parts that a failed `up` had just launched

**How it showed.** `up` failed because one part had ended. A `down` straight after it failed with a false word about another folder, or gave 0 and left parts running.

**Found by.** A run of the tests under load.

**Cause.** A part is found by the lock on its folder, which it takes itself. A failed `up` returned before the others had theirs, as did `up --no-wait`.

**Fix.** Whatever launches parts waits, however it fares, until each holds its folder or has ended.

**Test.** `test_up_returns_only_once_its_parts_can_be_found`, which failed before in both forms.

**Cost.** `up --no-wait` takes as long as its parts need to load. An `up` that is killed within that moment still leaves the gap.

**Failed attempts.** None.

**Second reader.** Gave `down` straight after ten failed `up`s of 16 parts, and after 15 `up --no-wait`s of six. No part was left running.
