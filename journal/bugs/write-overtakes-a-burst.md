# A write overtook the same thread's earlier writes to another file

**How it showed.** A writer appended 20 records to one mounted file, and then their end to an index. Another process read the index, and did not find the record, for 42 to 106 of 300 entries. There was no fault, and release 0.1.0 does the same.

**Found by.** A tester of the clients.

**Cause.** With eight writes in flight on a file, the next is held back so that more can join it. A write to another file left at once.

**Fix.** A write first sends off what is held back for other files of its server, which runs an image's calls in their order.

**Test.** `WriteBehind.NoWriteOvertakesABurstToAnotherFileOfItsServer`, which failed without the fix. The finder's script misses none of 300.

**Cost.** Small writes that alternate between files are no longer joined; not measured. Writes to two servers are still not ordered. A process that release 0.1.0 started keeps the old behaviour, which its log records.

**Failed attempts.** None.

**Second reader.** A tester wrote bursts of up to 5 MiB and an index through eight crashes. A reader found all of 3,964 entries' records. Processes of release 0.1.0 that alternate between two files carried on after a crash and after a stop.
40,000 alternating writes took 2.8 and 3.4 s, against 2.7 and 2.5 s before, on a busy machine.
