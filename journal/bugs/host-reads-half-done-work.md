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

Still open: nothing outlasts a reboot, `perdure down` or the term. The script is `host-reads-half-done-work-after-a-down`.

**Failed attempts.** This fix was twice rejected on paper, since the host would wait for a whole outage. The term bounds that wait, and a supervised server is back in a second. Judged by reading:

| Option | Verdict |
|---|---|
| systemd's store of descriptors | `perdure up` has none, and it knows no term |
| A child that shares the server's table of descriptors | It costs nothing for each lock, but one that hangs keeps the server's port and folder too |
| Keep the locks through `perdure down` | Operators unmount and move disks right after it |
| Undo the holder's work | Those writes have been confirmed |
