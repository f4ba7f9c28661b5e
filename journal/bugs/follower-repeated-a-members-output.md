# `logs --follow` repeated a member's output

**How it showed.** Each time that a member was replaced after a kill or a scaling, the follower printed its whole output again.

**Found by.** A tester of release 0.4.0.

**Cause.** A replacement keeps the output, but has a new origin, so that a late `kill` cannot reach it. The follower took a new origin for a new output.

**Fix.** The output has an origin of its own, which a reader may name.

**Test.** `test_a_follower_shows_each_line_once_though_members_are_replaced`, and `follower-repeats-a-members-output`.

**Cost.** None.

**Failed attempts.** None.
