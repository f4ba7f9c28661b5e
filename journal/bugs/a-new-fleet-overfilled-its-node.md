# A new fleet overfilled its node

**How it showed.** All of 133 planners, which grow to 118 MiB each, were admitted at once to a node of two cores and 8 GiB. They held 8,974 MiB when the run was stopped, with most still growing and none asleep.

**Cause.** A fleet's size counted as known at its first checkpoint. That is taken within a second, when Python has hardly begun its imports. A process also stopped counting as the largest of its fleet after 10 s, though it may take far longer to load beside many others.

**Fix.** A process has loaded once it waits for something other than the host's files, or has not grown for 3 s, or after a minute. Only then is its fleet known, and until then it counts as the fleet's largest.

**Test.** `Memory.AFleetThatLoadsSlowlyIsJudgedByItsFullSize`, and the part `fleet` of `tools/benchmark/planners.py`.

**Cost.** The ninth process of a fleet that never waits starts about 5 s after the first, not 1 s. One that waits for a server while it loads is still judged too early.
