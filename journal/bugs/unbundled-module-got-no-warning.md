# `apply` did not warn of a module outside the bundles

**How it showed.** With `python3 -m planner` in a host folder, `apply` said nothing, and `fleet undo` gave 0 while the bad code still ran. A bundled link to a script outside, and a script that imports its neighbours, got no warning either.

**Found by.** A tester of release 0.4.0.

**Cause.** Only words with an ending or a slash counted as scripts, and a path counted as bundled without following its links.

**Fix.** `-m NAME` counts as the files that it may stand for, also on a mount, and links are followed. `apply` also warns if the working folder, a script's own folder or an interpreter's search path is an unbundled host folder that holds code.
Code that a program finds in some other way is still unseen, since only running it would tell.

**Test.** The last two tests of `tests/e2e/test_fleet_files.py`, and `unbundled-module-gets-no-warning`.

**Cost.** Three more lookups for a command with `-m`.

**Failed attempts.** None.
