# A repeated `upgrade` ignored its own `--watch`

**How it showed.** An interrupted upgrade was repeated with `--watch 30`. The command gave 0 after 2 s, and the new program failed after 5 s, too late to go back.

**Found by.** A tester of release 0.4.0.

**Cause.** A request for the same program joined the upgrade that was under way, which kept the first command's watch.

**Fix.** The upgrade takes the longer of the two, both before the point and during the watch.

**Test.** `test_a_repeat_with_a_longer_watch_gets_that_watch`, and `repeated-upgrade-ignores-its-watch`.

**Cost.** None.

**Failed attempts.** None.
