# Unchanged Python code was reported as changed after a failover

**Found by.** A reading of [the check of host files](../changed-host-files.md).

**Cause.** Each machine compiles its own bytecode, and that was compared.

**Fix.** Files in `__pycache__` are left out, since their sources stand for them.

**Test.** `LoadedFilesTest.BytecodeThatAnotherMachineHasCompiledDoesNotCount`.

**Still open.** A source that Python never opened is compared by its size and time. So one that `pip` installed at another time on each machine is still reported.
