# A storage server with few descriptors told a neighbour that a file was missing

**How it showed.** Under a hard limit of 1,024, one program wrote to and held files on a mount, and got `EMFILE` at 333. Its neighbour's `[ -e paid ]` then turned false.

**Found by.** A tester of the kernel.

**Cause.** The server's caches of open files had fixed sizes, which take about 3,600 descriptors. Its own `EMFILE` became the call's answer.

**Fix.** Below a limit of 8,192 the caches shrink with it.

**Test.** `OpenObjects.MoreThanTheServerMayHaveDescriptorsLeaveItSome`, which failed without the fix. The finder's script passes.

**Cost.** Such a server reopens and syncs files more often; not measured. Each locked file still takes a descriptor or two, so very many locks can use them up.

**Failed attempts.** None.

**Second reader.** Under a limit of 1,024, a tester's program wrote to 600 open files, locked 150 and removed 300. No call failed, and each file read back right.
