# Processes were moved to a CPU that could not run them

**How it showed.** A drain in a site with two kinds of CPU gave status 0, and parked every process that it moved.

**Found by.** The review of release 0.1.0.

**Cause.** An image fits only a CPU with the same layout of vector registers, and nothing compared the nodes' layouts.

**Fix.** Each part tells its layout. A node with no data refuses to join running nodes that have another. `drain` and
`node retire` refuse to move processes between layouts, unless `--yes` is given.

**Test.** `test_another_cpu_may_join_but_a_drain_onto_it_needs_a_yes`, which failed before.

**Cost.** A new node asks up to eight others as it starts, for 0.5 s at most. A site that is mixed already, or whose
nodes all start at the same instant, still parks processes at a failover.

**Set aside.** Converting the saved registers is not enough: a program sizes its own buffers by the layout that it
saw.

**Second reader.** Ran the original case again, which passed, and tried nothing new.

**Later.** Registers are [converted now](../register-layouts.md), and the program's own `xsave` is emulated. So any machine may join, and `drain` asks for `--yes` only if the CPUs differ in AVX-512.

**A failover still parked a process** that the successor could not run, though a like node was up. Now that node marks its replica as standing last, which volume shards did already, and hands the shard to an unmarked member.
Each member refuses a shard once, so a shard of four moves at most three times, and the coordinator does not hand it back to a marked home. The mark is in memory, since a new machine or release comes with a restart.
Marking the member as failing was set aside: the coordinator would replace it, later bring it back, and begin again. A list in the process's record would outlast the machine that it describes.
The mark does not say which process was refused, so once all members have one, a later process is parked without a try elsewhere.
The tests are `failover-to-another-cpu-parks-a-job`, `AShardThatNoMemberCanServeIsPassedToEachOnce` and `test_a_process_that_no_member_can_run_is_parked_until_one_can`.

**A node aborted** at its first process from another layout if its own `cpuid` put registers outside the XSAVE area, and a drain onto three such nodes stopped the site. A library that falsifies `cpuid` showed it, and no real machine has.
Such a node now refuses the process by name, and `drain` counts it as another kind of CPU. `test_a_cpu_that_misreports_its_registers_refuses_a_process_and_stays_up` failed without that.
