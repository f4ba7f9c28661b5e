# The first fixes after 0.3.0

## What they cost

`site-restart` ran at `box`, on 0.3.0 and `773ad88c` in turn, on 32 cores that ran nothing else. The checker passed all six runs, with no false timeout.
The disks were in memory, so added syncs do not show. The costs to SQLite on a mount and to the proxy were not timed.

| | 0.3.0 | With the fixes |
|---|--:|--:|
| Seed | 17739; 5917; 16825 | 6097; 24341; 32500 |
| Restored, s | 1.34; 1.46; 1.41 | 1.46; 1.57; 1.54 |
| Back, s | 1.72; 1.90; 1.75 | 1.76; 1.90; 1.98 |
| Time to resume, s | 1.7; 12.9; never | 2.6; 1.9; never |
| Median latency, ms | 7.8; 8.7; 8.3 | 7.8; 8.9; 11.2 |
| p99 latency, ms | 40; 31; 25 | 27; 30; 37 |
| Nodes' CPU per call, µs | 1,055; 1,025; 1,021 | 1,041; 1,062; 1,032 |
| Servers' CPU per call, µs | 197; 198; 199 | 202; 207; 204 |
| Disk writes per node, MB/s | 44.8; 45.3; 44.5 | 45.3; 45.5; 44.1 |

All that follows ran on one busy machine.

## Outside testers' scripts

| Scripts | Result |
|---|---|
| 223 that fail on 0.3.0 | 188 passed, and 34 are [known issues](../../docs/known-issues.md). `ended-jobs-block-every-backup` could not set itself up, as before on a busy machine |
| 23 that three new testers wrote against 0.3.0 | 20 passed, and 3 are known issues. `upgrade-drops-the-leftovers` passes only because the command now names the files |
| 205 older ones, on `a14cf791` | 202 passed |

Of those three, `host-name-moves` met a warning that the machine's disk was over 90% full, and passed once it had room. `resume-with-a-big-bundle` took 1.2 s where it allows 1, at a load of about 100.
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

A later run of the end-to-end tests found that [a pinned server could no longer be rebound without a names replica](../bugs/rebind-took-unknown-for-pinned.md).
