# After a reboot, an open folder of the host became its successor

**How it showed.** During a reboot the folder was moved away, and another took its name. The old handle read the new one's files.

**Found by.** A reading of the known limits.

**Cause.** A reboot counted as a move to another machine, where only the path can tell.

**Fix.** A machine is also known by its ID and host name. If those are the same, and the file system keeps identities, the handle gives `ENOENT`.

**Test.** `HostQuery.AfterARebootNoOtherFolderStandsForAnOpenOne`.

**Cost.** A node with a mount namespace of its own may still take a reboot for a move.

**Failed attempts.** None.
