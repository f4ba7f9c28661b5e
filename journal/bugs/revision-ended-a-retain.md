# A revision that matched a `retain` ended it

**How it showed.** `retain worker-0 --keep-journals all` was forgotten once a revision also said `"all"`. When that revision was undone, the journal was cut to 3 of 100 writes.
In reverse, a limit that `run --replace` had only inherited overruled an adopting fleet's `"all"`.

**Found by.** A tester of the operator's tools.

**Cause.** "Set by a command" was inferred from a difference between the limit and the spec. `resume --memory` likewise recorded nothing if it named the limit in force.

**Fix.** The base stores the limits that `retain` has set. One leaves that set only when `retain` names the value in the fleet's file. Other limits pass on while the release stays the same.
A base of an earlier release has no such field, so the difference still serves there. `resume --memory` is always recorded.

**Test.** `test_a_revision_that_states_a_commands_limit_does_not_end_it`, `test_a_limit_that_a_replacement_only_inherited_gives_way_to_a_fleets_file`, and the script `revision-that-matches-a-retain-ends-it`.

**Cost.** A few bytes in the base of a process that has limits.

**Failed attempts.** None.
