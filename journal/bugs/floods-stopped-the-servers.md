# Floods of output can stop every replicated server

**How it showed.** On an overloaded machine, `test_floods_in_writes_of_any_size_leave_room_for_a_neighbour[40-8M]` failed 10 runs of 12: the
ledger took no write, with 23 MB free on three disks of 128 MiB. With less load it failed 0 and 1 of 6, and release 0.3.0 failed 1 of 6.

**Found by.** A developer, in a run of the whole suite.

**Cause.** Two limits are in the wrong order. A volume stops growing when a sixth of the disk is left, or 256 MiB. Processes grow until a
sixth of the node's capacity is left, or 128 MiB, which is less. The floods usually stop well short of that. A guess: under load, several
nodes act on old news of the room.

**Fix.** None yet.

**Test.** That test, under load. Its case of 40 floods is marked as expected to fail by a timeout, as a second reader advised.

**Cost.** None.

**Failed attempts.** A headroom of three tenths, or 384 MiB. The ledger then wrote, but the new payer never finished in 6 runs of 23, and
`test_a_held_process_goes_on_once_its_old_output_is_dropped` hung once. It was undone. Next, try letting small volumes and small processes
grow into the headroom.

A first checkpoint need not leave room for other nodes' writes. With that exemption taken out, the ledger still stood in 2 runs of 36, so it stays.
