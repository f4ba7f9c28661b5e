# `rdrand` in a function with no unwinding entry parks a program

**Still open.**

**How it showed.** A program drew in an assembly function without `.cfi_startproc`, and was parked at its first crash. So were a dynamic and a `-static-pie` program built with `-fno-asynchronous-unwind-tables`.

**Found by.** A tester of the fixes after 0.4.0.

**Cause.** In a file that has an unwinding index, [a site is patched](bundled-rdrand-parked-a-program.md) only if the index puts it in a function (`LoadedElf::decode_at`, `find_random_sites`).

**Why it stays.** Assembly files keep tables between their functions, so a looser rule could change a program's data. The rule for files with no index may do, but it has not been tried on such tables, and the survey would need a quirk.

**Test.** `rdrand-without-unwinding-parks-a-program`.
