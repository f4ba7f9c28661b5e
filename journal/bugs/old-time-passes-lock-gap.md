# A lock's holder overwrote what `cp -p` had written while the server was down

**How it showed.** A holder had read a count when the site was stopped. The host took the lock and put a new count in with `cp -p`. The holder then overwrote it, with no error.

**Found by.** A tester of the clients.

**Cause.** Only a file's times of birth and modification were compared with the gap, and `cp -p` and `mv` leave neither in it. Any later append, `touch` or redo also took a time out of the gap.

**Fix.** The time of change counts too, unless the file is known to be as it was. A clean stop notes the files around the locks, and a start after a crash notes those that the server had in hand.
Before the server gives a changed file a new time, it records that the holder has missed it.

**Test.** `HostsLocks.NorWhatWasPutThereWithAnOlderTime` and `NorWhatHasBeenGivenANewTimeSince`, which failed without the fix. `ButABackupOrANewModeIsNoChange`, `NorIsABackupAtAnEarlierStop` and
`ButWhatTheServerItselfTouchedAsItDiedIsNoChange` guard against refusing too much.

**Cost.** While a lock is held, a clean stop reads files for up to 2 s. After a crash, a `chmod -R` or `cp -al` before the restart gives a holder `EIO` when it overwrites or removes a file that was not open,
until it has read that file or let go. A change is still missed if it keeps the size and the time to the nanosecond, in an open file after a crash or in the middle of one of over 128 KiB. A folder that callers have gone through is
[known by its identity](swapped-folder-passes-lock-gap.md). The rename of any other shows in the folder's time of change, and its older files then count as changed unless they are known
under that path. `AFileInAFolderThatWasSwappedInIsAChange` failed without that. It costs a walk down the path at a holder's first read or change of an old file, and a `chmod` of a folder after a crash counts like one of its files.

**Failed attempts.** The time of change alone, as [before](lock-gap-too-short.md).

**Second reader.** Found that a `chmod -R` on a cleanly stopped site failed a holder, if the survey had not reached its file in a tree of 101,000. The survey now begins with the files
that holders have opened since the server started. One that it does not reach still gives `EIO`. Also found an older fault: a time in the gap that the holder itself set, as `mv` from `/tmp` does, was taken for another program's write.
Such times are now recorded. `NorIsATimeThatACallerHasSet` failed without that.
Another saw no `EIO` in 100 kills under a holder that itself renamed a folder or changed its mode, nor after the host had added files with `touch`. But after a crash, `cp -a` of a new file into
a folder above gave a holder `EIO` for a file that nobody had touched, since it sets that folder's time back. Release 0.1.0 let that pass, and so does a clean stop.
