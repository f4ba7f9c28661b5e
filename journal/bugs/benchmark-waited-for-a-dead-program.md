# A benchmark waited for ever for a program that had died

**How it showed.** `checkpoints.py routing` [printed nothing in 40 minutes](../real-planners.md), so Perdure was suspected of a hang.

**Found by.** A run of the benchmarks before release 0.3.0.

**Cause.** The script waited for each program's first output, and never asked whether it had ended. It hangs in just that way if `SOLVER_PYTHON` cannot import OR-Tools.
That run's site was not kept, so this cause is inferred.

**Fix.** It stops, and prints the program's errors.

**Test.** By hand: with a Python that lacks OR-Tools, the old script hung and the new one names the module. With OR-Tools it finishes within 200 s on 45df1826, a crash and a resume included.

**Cost.** None.
