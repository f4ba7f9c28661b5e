# A holder overwrote an update from before a reboot, or one with an old time

**How it showed.** The site was stopped, and the host updated a file under a holder's lock. After a reboot, or if the host had used `cp -p`, the holder overwrote that update.

**Found by.** A tester of the clients.

**Cause.** The gap began no earlier than the boot, in case a power cut had taken the server's last times. And only a file's time of modification was compared with it.

**Fix.** The gap begins at a clean stop, and otherwise at most a minute after the server's last time. A file that was born in the gap counts too.

**Test.** `HostsLocks.NorWhatWasPutThereWithAnOlderTime` and `NorWhatWasChangedBeforeTheMachineWasRebooted`, which failed without the fix.

**Cost.** A change in the first minute after a crash is still missed if a reboot follows. `cp -p` onto an existing file was [a bug of its own](old-time-passes-lock-gap.md).

**Failed attempts.** Counting the time of change after a clean stop caught `cp -p`. But a `cp -al` or `chmod -R` on a stopped site then gave a holder `EIO` on all
its files, for as long as it kept its lock. `ButABackupOrANewModeIsNoChange` shows that.

**Second reader.** Found the failure after `cp -al` or `chmod -R`, and saw both pass once it was mended. A holder also wrote on through
six kills, and through a move of the root with `cp -a`. No reboot was tried.
