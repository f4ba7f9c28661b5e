# Repeated sleeps lost a process

**How it showed.** A worker with 15,800 regions used another page of each for each job. At its fourth or fifth sleep the node lost it, with "cannot watch the program's memory".

**Found by.** A tester of release 0.4.0.

**Cause.** Each sleep guarded the absent pages of each region, and kept the earlier guards. Each guard cuts a mapping of the host in three, so they passed `vm.max_map_count`.

**Fix.** A sleep joins all the guards of a region into one.

**Test.** `SleepTest.SleepsThatGiveUpOtherPagesEachTimeTakeNoMoreOfTheHostsMappings` and `repeated-sleeps-lose-a-process`.

**Cost.** The first touch of a new page between two earlier guards goes through the node.

**Failed attempts.** None.
