# A holder is refused its own file after its disks alone lose power

**How it showed.** A root was on another disk than its server's folder. Both disks lost power and came back with no reboot. A lock's holder then got `EIO` for a file that it had just written,
in 3 runs of 3. Release 0.1.0 passed twice. No bytes were wrong. It passed with one disk, with no lock, with only a kill, and with the uptime of a reboot.

**Found by.** A second reader of the fixes for holders in a power cut.

**Cause.** By reading, `gap_since` allows for a lost time of the server's last mark only if the machine has booted since.

**Fix.** A start goes by [what a holder has seen](../holders-read-sets.md), and times no longer count for a file with an unanswered edit.

**Test.** `HolderAtPowerCut.NeverLosesItsLock`. The known issue's script exits with 0.
