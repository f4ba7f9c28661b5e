# A holder overwrote an update from before a reboot, or one with an old time

**How it showed.** The site was stopped, and the host updated a file under a holder's lock. After a reboot, or if the host had used `cp -p`, the holder overwrote that update.

**Found by.** A tester of the clients.

**Cause.** The gap began no earlier than the boot, in case a power cut had taken the server's last times. And only a file's time of modification was compared with it.

**Fix.** The gap begins at a clean stop, and otherwise at most a minute after the server's last time. A file's time of change counts too, if the stop was clean or the file
was born in the gap.

**Test.** `HostsLocks.NorWhatWasPutThereWithAnOlderTime` and `NorWhatWasChangedBeforeTheMachineWasRebooted`, which failed without the fix.

**Cost.** The storage tables are in version 5. A `chmod` or a new link while the server is stopped counts as a change. After a crash, `cp -p` onto an existing file is still
missed, as is a change in its first minute if a reboot follows.

**Failed attempts.** None.

**Second reader.** Nobody has tried to break it yet.
