# A job and the host both won one rename

**How it showed.** On a tmpfs with `noatime`, the host made the same rename just before the server, which was then killed. Both were told of success.

**Found by.** An outside tester of the known issues.

**Cause.** The witness shows by a link's time of access whether a system call was entered. With `noatime` there was none, so the start [judged by time](../time-of-death.md).

**Fix.** The link then goes into a folder of `/dev/shm`. It is trusted only after a kill, which that outlasts.

**Test.** `LookAlike.AKillAtARenameIsJudgedOnADiskWithNoTimesOfAccess`.

**Cost.** A server that is killed and never started again leaves that folder until the next boot. The time still decides if `/dev/shm` is of no use either, or if a program has read the link.

**Failed attempts.** Rejected: `EIO` whenever there is no witness. It would fail calls at plain crashes, on a common kind of mount.
