# An unchanged module was reported as changed

**How it showed.** After a failover, `inspect` warned of Python modules whose bytes were the same on both machines.

**Found by.** It was a known issue of release 0.4.0.

**Cause.** Python only asks for a module's status before it loads the bytecode, so the node knew only its size and time. `pip` gives it another time on each machine.

**Fix.** The node hashes a `.py` file of up to 1 MiB when it answers that question, and logs the hash with the answer.

**Test.** `test_modules_that_were_upgraded_in_an_outage_are_reported`, and `touched-module-is-reported-as-changed`.

**Cost.** A `stat` of such a file of the host reads it. The node remembers the answers for installed software. This was not timed.

**Failed attempts.** None.
