# True faults on one host

**Problem.** The time to resume means little if the power cut is gentle, or if the lab adds delay.

**Finding a machine's processes.** `perdure up` detaches its parts. Control groups would track them,
but outlive a lab that is killed. A process namespace for each machine makes the pids in `part.json`
wrong for the lab. Chosen: each command runs under a small subreaper, and the whole lab has one
process namespace. The keeper also waits for a byte before it starts its command, so a launch costs
the lab one `send` for each machine.

**Stopping.** A `SIGSTOP` sent to a process waits for its main thread, which may be in a sync while
other threads run on. Waiting until all have stopped would let every sync finish, so no cut would
ever land inside one. Each thread gets its own signal, and the disk is shut down without waiting.

**Silence.** Links are deleted before anything is killed, and each boot gets a new network namespace,
so no orphaned socket sends a FIN later. Neighbour entries are fixed, because a failed ARP look-up
reports "no route to host" after 3 s.

**An old disk.** Copying a live image is not atomic. Pausing the machine for the copy causes the very
failover that the scenario did not ask for. Victims are drawn before the run, so only their images
are put on XFS, where a reflink is atomic.

**Stepping a clock: libfaketime failed.** With `FAKETIME_DONT_FAKE_MONOTONIC=1` and an offset of
+600 s, a restarted server sat in `epoll_wait` and never registered, and `perdure down` hung on that
machine. With an offset of 0 all was well. The likely cause, not confirmed, is that it also rewrites
`timerfd_settime`, which Asio uses on the monotonic clock. A preload of 50 lines that shifts only
readings of the wall clock replaced it.
