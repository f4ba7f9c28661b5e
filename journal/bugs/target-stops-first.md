# `systemctl stop perdure.target` returned before the parts had stopped

**How it showed.** It returned in 30 ms, while the node still took its checkpoints.

**Found by.** A tester of the operator's tools.

**Cause.** systemd orders a target after the units that it wants, and so stops it first.

**Fix.** The parts are ordered after the target.

**Test.** `test_each_part_is_ordered_so_that_a_stop_of_the_target_waits_for_it` checks the units' text.

**Cost.** `systemctl start perdure.target` may return just before the parts are launched. It never waited for them to serve.

**Failed attempts.** None.
