# `rdrand` in a bundle, a mount or a static program parked it

**How it showed.** A library drew with `rdrand`. From the host that replayed. From a bundle or a mount the program diverged at its first crash, and was parked. So was any static program that drew.

**Found by.** A tester of release 0.4.0, and for static programs [the review of release 0.1.0](rdrand-parks-a-program.md).

**Cause.** The sites came from a survey of the pinned file. A bundle is no ELF file, and a copied mapping has no file. A static program was passed over for the `cpuid` in its C library, and has no unwinding index to confirm a site by.

**Fix.** After `mmap` or `execve`, code that no survey covers is searched for those bytes (`guest/code/loaded_code.h`). A find is confirmed by the ELF headers and the unwinding index in the program's own memory, which are the same wherever the file came from.
With no index, it must lie in a run of 256 bytes of ordinary instructions, and in no section or symbol of data. A program is now patched even if it has a `cpuid`, unless it has the self-test of BoringSSL's FIPS module, which hashes its code. That exception comes from reading that library, and was not run.
Logs of earlier releases replay unpatched.

**A worse fault beside it.** A program that is run from a mount, a bundle or `/tmp` is copied under a made-up ID, and the node cached its survey by that ID. So the first such program's sites were patched into every later one on that node, in the middle of other instructions.
Those surveys are no longer cached.

**Test.** `tests/e2e/test_random_draws.py`, `bundled-rdrand-parks-a-program` and `rdrand-parks-a-program`. The tests of parking now draw in generated code.

**Cost.** One more pass over such code when it is mapped, up to 16 MiB of it. A lazily read file's code is read whole then.

**Failed attempts.** None was built. The rule of 256 bytes alone misses the smallest libraries, whose code is shorter, and a looser one would patch tables of offsets.

**What stays.** Generated code, more than 16 MiB of code in one file, and a library that has a `cpuid` and draws without heeding it.
