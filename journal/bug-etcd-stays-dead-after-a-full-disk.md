# A member of etcd stayed dead after a full disk

**How it showed.** `test_etcd_waits_for_room_and_then_serves_unaided` found a part with no process, once in a run of the tests and in 4 of 300 repeats.
The member had died of "no space left on device", and was still dead a second later with 109 MiB free.

**Found by.** A run of the tests on a busy machine.

**Cause.** The keeper launched a dead member again only if the disk was still full. We infer that the member's failed start had itself freed room.

**Fix.** The keeper also goes by etcd's own message.

**Test.** `test_etcd_that_dies_for_want_of_room_returns_though_its_death_freed_some`, which failed without the fix.
The older test looked at one instant, which may now fall between a death and the next launch. It waits for every part to run, so a member that stays dead still fails it.

**Cost.** On a disk with free bytes that takes no writes, as for a quota, a member is launched again and again.

**Failed attempts.** None.
