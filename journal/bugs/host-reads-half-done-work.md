# The host read half-done work while a lock's server was down

**How it showed.** A holder had moved money out of one file, and not yet into the other. Its storage server was killed. A program of the host took the lock, and counted 40 of 100.

**Found by.** An outside tester of the known issues.

**Cause.** Linux ends a lock with the last descriptor that holds it, and those were the server's.

**Fix.** A child of the server, its custodian, has copies of those descriptors (`holders/custody.h`). It keeps them for seven eighths of the term after the server's end, which is what is always left of a lease.
The next start takes them back, so the locks are never free. That start still compares the holders' sights, so the rules for gaps and their model are as they were.

**Test.** `test_it_keeps_the_host_out_through_each_crash_until_a_down` and its neighbours. Four tests that need a gap now end the custodian first.
A tester found that two sites with one root gave their custodians one address, so the second had none. The address now has random bytes from the server's folder.

**Cost.** One more process for a server that has had a lock, and a message to it at each file's first lock and last unlock; not timed. After a crash, the host waits up to 26 s by default, and so does `umount`.
The systemd unit has `KillMode=process`, which was not run under systemd.

**Failed attempts.** This fix was twice rejected on paper, since the host would wait for a whole outage. The term bounds that wait, and a supervised server is back in a second. Judged by reading:

| Option | Verdict |
|---|---|
| systemd's store of descriptors | `perdure up` has none, and it knows no term |
| A child that shares the server's table of descriptors | It costs nothing for each lock, but one that hangs keeps the server's port and folder too |
| Keep the locks through `perdure down` | Operators unmount and move disks right after it |
| Undo the holder's work | Those writes have been confirmed |

## After a `down`

`perdure down` ended the custodian, so the host could still count 40 of 100: `host-reads-half-done-work-after-a-down`. The custodian now outlives a `down` for the holders that have changed something, which is the best of
[the options that were weighed](../locks-have-no-term.md#the-host-can-still-read-half-done-work-in-a-gap). The server marks a holder's locks at its first write, or at its first confirmation for a change elsewhere, before it carries that out.
The mark is a new kind of the custodian's note. A custodian of 0.3.1 hands it back unread, and lets go of everything at a `down`, as it always did.

To keep every lock through a `down` would have been simpler. But a holder that has only read leaves nothing half done, and it would have kept its disk busy for no gain.

**Test.** That script, and `test_a_down_keeps_the_host_from_half_done_work_unless_it_is_told_otherwise`. Both fail without the fix.
The tests that use a `down` to make a gap now give `--free-locks`, and ask for the same as before.

**Cost.** One more message to the custodian for each locked file of a holder that changes something; not timed. After a `down`, such a holder's disk cannot be unmounted, and the host's programs wait for its lock,
until the next start or `down --free-locks`. That includes a daemon that has written its pid to a locked file. The marks are not stored, so a holder that has come through a gap counts as one that has changed something.

A custodian's address depends on its root, so no command could have found one whose root had since been moved. A start that finds no custodian now removes the file from which the address is made, and that ends the old one
(`test_a_start_with_another_root_ends_the_custodian_of_the_last`).

The custodian ends when that file is deleted, and it watched the file of the folder that it was started from. So once a server with a root of its own had been started from a copy of its folder, and the original removed,
the next crash or `down` freed every lock without a word. Each start now gives the custodian its own folder's file. `test_the_custodian_follows_a_folder_that_was_copied_and_then_removed` failed without that.

`server retire` told the operator to take the server out of site.toml, after which no command could find its custodian. It now says how to end that first (`test_a_retirement_says_how_to_end_the_custodian`).

**What has no fix.** Linux keeps no lock through a reboot, and the host's programs may start before any part of Perdure. Only a change on disk could stop them then, such as taking the file's permissions away, and that does not stop root.
`host-reads-half-done-work-after-a-reboot` shows it.
