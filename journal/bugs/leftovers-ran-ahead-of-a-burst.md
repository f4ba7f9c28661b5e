# Leftovers told of writes that never reached the mount

**How it showed.** A program wrote rows to a mount, and noted its progress in `/tmp`. It was killed after a pause, or while its storage server was down. Its leftovers then said 130,000 rows where the mount had 60,000, so a run that went on from them skipped the rest.

**Found by.** A tester of release 0.4.0.

**Cause.** A burst holds back only what the outside could notice, and a write to a private file counted as unnoticed. But a kill drops the burst's unsent writes and keeps the private files.

**Fix.** A write to a private file that has a name waits for the burst. A store through a shared mapping cannot be made to wait, so no burst starts while such a file is mapped. Files with no name are not among the leftovers, and still cost nothing.
A pause still leaves a burst unsent. Nothing can then show that those writes had returned, and to send them first would make a pause depend on the server.

**Test.** `EarlyWrites.LeftoversTellOfNoWriteThatIsNotStored`, `NoneStartsBesideAMappingWhoseDescriptorIsClosed`, two rows of `NoEarlyWrites`, `paused-burst-is-lost-at-a-kill` and `leftovers-run-ahead-of-a-burst`.

**Cost.** A program that writes to `/tmp` between its writes to a mount, or that keeps a file there mapped, pays a round trip for each of those writes.

**Failed attempts.** None.
