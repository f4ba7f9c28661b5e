# One signal reached both the old program and the new

**How it showed.** `kill --signal` made a worker reach its upgrade point, and lost its reply. Its repeat went to the new program, which did the job again.

**Found by.** A tester of the operator's tools.

**Cause.** The nonces that show a repeat ended with the old program's life.

**Fix.** A checkpoint that is taken while an upgrade is asked for lists them, and the successor's base keeps the latest 256.

**Test.** `test_a_signal_that_asks_again_spares_the_program_that_has_taken_over`, which failed without the fix.

**Cost.** Up to 2 KiB in each base of an upgraded process that has had signals.

**Failed attempts.** None.

**Second reader.** Sent one signal before each of two upgrades, and one after a crash. Each arrived once, so the kept nonces swallowed no new one. No
reply was made to get lost.
