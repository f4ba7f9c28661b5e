# The first fixes after 0.3.0

All of this ran on one busy machine of 32 cores.

## Outside testers' scripts

| Scripts | Result |
|---|---|
| 223 that fail on 0.3.0 | 188 passed, and 34 are [known issues](../../docs/known-issues.md). `ended-jobs-block-every-backup` could not set itself up, as before on a busy machine |
| 23 that three new testers wrote against 0.3.0 | 20 passed, and 3 are known issues. `upgrade-drops-the-leftovers` passes only because the command now names the files |
| 205 older ones, on `a14cf791` | 202 passed |

Of those three, `host-name-moves` met a warning that the machine's disk was over 90% full. `resume-with-a-big-bundle` took 1.2 s where it allows 1, at a load of about 100.
`timeout-behind-other-nodes` could not set itself up, [as before](cases.md).

## Testers of the fixes

Two testers found 16 regressions in half an hour, none of which lost data. Their scripts were made to pass, and nobody has tried to break those mends.
Nothing was lost or repeated in 151,835 requests under 29 faults.

**A trap.** The build that stood for 0.3.0 was made while the emulation's version was being raised, so it marked its logs as new. The new build then parked its SQLite writers.
With a true 0.3.0, crashed in the middle of work, 4 SQLite writers, 10 real programs and the holders of files, locks, mappings and jobs all carried on. So did 14 shell probes,
of which one then waited for its `gpg-agent`, since a daemon that waits for a signal is no longer killed. Fifteen tests of stored sites skip on this machine, whose CPU lays its registers out differently.

## A failed run of CI

`b5ccdaa3` failed three tests.

| Test | Cause | Fix |
|---|---|---|
| `test_the_page_of_formats_has_every_version` | A new format had no row | It has one |
| `test_newer_tables_of_each_owner_are_refused` | The table of seals and the node's count of starts were written into a refused server's folder | Both wait until it serves |
| `Repair.PassesOverANodeWhoseDiskIsFull` | The new test shrank the disk and did not fill it | It fills it, and checks that it is full |
