# A server that had been launched was taken for dead

**How it showed.** In [restarts on too few cores](../runs/storms.md), calls to a pinned server timed out up to 5 s after its launch.

**Found by.** A tester's storms, and then the script `starved-start-times-calls-out`, which stops the server before its first instruction.

**Cause.** Only the server itself said that it was starting, and it must run to do that.

**Fix.** A node looks twice a second whether its machine's pinned servers have started. While one has not, it looks in `/proc` for a new process that runs `perdure serve` with that name and site, and signals for it (`site/lifecycle/launch_watch.h`).
A process counts from its second sighting, so a server that keeps failing at once does not put timeouts off, and for 10 s at most.

**Test.** `Launches`, and that script.

**Cost.** A node has one more thread, which opens three small files of each pinned server twice a second. While one is down, it also lists `/proc`.

**Failed attempts.** On paper, the launcher was to signal. But `up --no-wait` has gone by then, and systemd or a shell cannot signal. The lock that `up` leaves on a part's log has the second fault too.

**What stays.** Nobody speaks for a server on a machine with no running node, for one that its node may not see in `/proc`, or for a custom server. Nor does anybody for the time that a starved `up` takes to launch it.
