# Floods of output stopped every replicated server, and a small new process

**How it showed.** On an overloaded machine, `test_floods_in_writes_of_any_size_leave_room_for_a_neighbour[40-8M]` failed 10 runs of 12: the
ledger took no write, with 23 MB free on three disks of 128 MiB. With less load it failed 0 and 1 of 6, and release 0.3.0 failed 1 of 6.
Beside 200 floods, a new payer that held under 1 MiB waited for room, with 13 MiB left.

**Found by.** A developer, in a run of the whole suite.

**Cause.** There were two.

- A volume stopped growing when a sixth of the disk was left, or 256 MiB. Processes grow until a sixth of the node's capacity is left, or 128 MiB, which is less.
- In the headroom, a process may grow by a sixteenth of what is left. A first checkpoint names the C library, and its 1.9 MB counted as growth, though the nodes had it already.

**Fix.** A database under a sixteenth of the room that is kept from volumes may grow into three quarters of it, unless its volume has large files. A file that has been admitted and stored is no growth.

**Test.** `FreedPages.AreNotNeededWhileTheDatabaseIsSmall` and `AllowanceTest.ALibraryThatIsStoredAlreadyIsNoGrowth`.
With the first change, the case of 40 floods passed 50 runs of 50 at load averages near 200. That says little, since the old build passed 8 of 8 beside it. With both it passed 20 of 20.
The payer beside 200 floods hung in its one run with only the first change. With both it finished in 4 of 4, with 13 to 16 MB free.

**Cost.** A larger database, and new space for large files, still stop once processes have taken that room.

**A later fix.** Floods are curbed once the room is *tight*. On a disk of over 1.5 GiB that was at 256 MiB, exactly where volumes stop, so eight floods left 235 MiB and a storage server refused a file.
It is now at 512 MiB, and the same floods left 403 MiB (`floods-stop-a-servers-writes`). The room is still tight only below half of what the node holds, so floods can stop a large server on a disk that is mostly taken by others.

**Failed attempts.** At first only the database's size counted. A storage server that had filled the disks with files then gave `ENOSPC` without calling itself full, which failed a test.

A headroom of three tenths, or 384 MiB. The ledger then wrote, but the new payer never finished in 6 runs of 23, and
`test_a_held_process_goes_on_once_its_old_output_is_dropped` hung once. It was undone.

A first checkpoint need not leave room for other nodes' writes. With that exemption taken out, the ledger still stood in 2 runs of 36, so it stays.
