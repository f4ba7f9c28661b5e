# A program that uses `rdrand` unasked is parked at its first replay

**How it showed.** A program printed a number from `rdrand` without asking `cpuid`. After a crash its replay printed another, and it was parked. It repeats nothing.

**Found by.** The review of release 0.1.0.

**Cause.** A replay needs every input in the log. Linux can make `cpuid` and `rdtsc` fault for one process, but has no such switch for `rdrand`. So the node
never learns that it ran, or what it gave.

**Still open.** Once the program has shown output that depends on such a number, nothing can repair it: the number is in no log, and what was shown cannot be taken back.
So a fix must act before the instruction runs. These ways were weighed:

| Way | Why not |
|---|---|
| Patch each `rdrand` into an instruction that faults | It cannot reach generated code, or code that cannot be decoded for sure. It changes the code of libraries that ask `cpuid` first, and one that hashes its own code would fail |
| Bar the pages that may hold one, as for `rdtsc` | There is no trap to turn on when such a page is reached. The program would be stepped through it, or would need a checkpoint before each later output |
| Keep no log for a program whose file has the instruction | That misses libraries and generated code, and slows the programs that do ask `cpuid` first, such as those linked statically with OpenSSL |
| Keep no log for any program | That is `--parallel`, which avoids the bug at the cost of a checkpoint for each output |

Only the last covers every program, and a user can choose it.

**Fix, in part.** The first way is taken for files that have no `cpuid`, and so cannot be asking (`guest/random_sites.h`). That leaves libstdc++ and the cryptographic libraries alone, and with them static programs, whose libc asks.
Only places that decoding from a function's start confirms are patched. Each draw then costs a trap and a log entry, and each file's survey one more search of its code.

**Test.** `test_what_rdrand_gave_is_replayed`. `generated-rdrand-parks-a-program` shows what is left, now that [static programs are patched too](bundled-rdrand-parked-a-program.md).
The payer of the test for parking now has a `cpuid`, since it would otherwise be replayed.

**Failed attempts.** The first and third ways were tried as far as their scan, outside the node. In the code of Debian's libc, Python, GnuTLS, libgcrypt, libcrypto and libstdc++, a search for the bytes of `rdrand` and `rdseed` found
nine places, all in the last three, and a disassembler found as many in each. So files can be scanned, but a scan flags every program that loads libstdc++, whether or not it runs those. A program that copied
the instruction into fresh memory and called it was parked like the other, and neither way sees that code. No scan can therefore close the gap. Only a virtual machine can make the instruction itself trap.

**Second reader.** None.

**What the patch costs.** On an overloaded machine, a tester's loop of 3 million draws took 0.6 s before, and now made 1.2 million in 30 s. The patch stays, since such a program was parked at its first crash.
`rdrand-loop-is-slow` measured it again at a load of about 70: 300,000 draws took 7.1 s, against 0.015 s outside Perdure and 0.017 s under 0.3.0.
To draw from a logged seed inside the program would need a jump at each site, and most have only three or four bytes. To take the patch out of a busy site would park such a program again. Neither was built.

**The jump, later.** A site's jump can displace the next instruction too, as that of [`rdtsc`](../counter-patches.md) does. So after four draws a site now calls the stub, which draws by itself and
hands its notes to the node about 2,000 at a time. At a load of about 60, 300,000 draws took 0.040 to 0.047 s in four runs, against 0.010 to 0.011 s outside Perdure. Each draw still takes about 10 bytes of log.
Drawing from a logged key would save those, but a checkpoint in the middle of a replay would lose the key, since the stub is no part of the image. A site that is followed at once by a call or a return stays slow.
`test_a_loop_of_rdrand_seldom_stops_for_its_node_and_is_replayed` counts the stops, and replaces the script that timed them.

**Second reader of the stub's draws.** Six threads in two processes drew 360,000 numbers by `rdrand` and `rdseed` under a timer's signals, through four crashes. None repeated, and none differed in a replay, with `--parallel` and after an upgrade from 0.3.1 too.
The script that timed the loop allowed five times the native time. On an overloaded machine it measured 3.5 to 5.8 times, and passed 9 runs of 11. The test that counts stops sets no such bound, but does not depend on the load.
