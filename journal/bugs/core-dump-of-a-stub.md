# A crash collector could get a program's memory

**How it showed.** By reading. core(5) says that `RLIMIT_CORE` is not enforced when `core_pattern` is a pipe. It was not
reproduced, since that means changing a setting of the whole machine.

**Found by.** The review of release 0.1.0.

**Cause.** The stub relied on a limit of 0.

**Fix.** It sets the limit to 1, which Linux takes to forbid a piped dump and which is too small for a file. It also
clears `coredump_filter`, so a dump that is made all the same holds none of the program's mappings. `PR_SET_DUMPABLE`
would keep a node that is not root from reading the program's memory.

**Test.** `test_a_programs_memory_goes_into_no_core_dump_of_the_host` checks both settings, and failed without the fix.

**Cost.** Three more system calls at each start of a stub. Under a hard limit of 0, or a pattern that names a socket, a
collector still gets the registers.

**Second reader.** Started a site under a hard limit of 0, and its programs ran. The code was not read, and no dump was
tried.

**Under a node that is root,** the stub is now made undumpable, which its change of user did only where `fs.suid_dumpable` is 0. No test fails without this, since that too is a setting of the whole machine.

**A program's own crash never gets that far.** The stub catches the fault, and the node ends the host process with `SIGKILL`, which makes no dump. `strace` showed that for a null pointer, a stack overflow, a lost stack pointer,
a division by zero, an illegal instruction, `abort` and `SIGQUIT`. `test_a_programs_crash_is_no_crash_for_the_host` checks one. What is left needs a fault in the stub's own handler, a node that is not root,
and a hard limit of 0 or a collector on a socket. No such fault is known. An undumpable stub would keep that node from reading the program's memory.

**A user namespace closes most of the rest.** The owner of a user namespace may read an undumpable process that was started in it. So where the hard limit is 0 or the pattern names a socket, a node that is not root starts each stub as root of a namespace of its own.
The stub drops its capabilities and makes itself undumpable. Other hosts are not affected. The test is `test_a_program_is_undumpable_under_a_hard_limit_of_0_though_its_node_is_not_root`, and the tests of the guest and the kernel were also run in that way.
No dump was tried, and nor was a pattern that names a socket. It costs a namespace for each program on such hosts, which was not timed. Where the user may make none, the collector is still trusted.
To refuse to start there would stop Perdure on any hardened host with a hard limit of 0, against a fault that is not known to exist.
