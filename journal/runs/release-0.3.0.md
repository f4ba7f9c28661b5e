# The independent check of release 0.3.0

The system was `9e8caa25`. The outside check ended with status 1, and much of what was planned did not run.

## The outside check

`check.py 600 205027` ran once, on 18 shared cores, with a load average of 160 as it began.
It recorded 1,249,619 calls and 215 faults of 212 kinds on 9 sites, and caught all 101 spoiled records.
87 promises held, **`progress` broke** in 2 of 794 events, and `down-saves` was not exercised. These are all the violations:

```
progress at site-a1: after foreign_disk, mapped_file: `perdure run --name dd-case715102 --mount` has failed for 90 s: perdure: dd-case715102 has already run and exited; use --replace to start afresh, or another --name
progress at site-r1: after cut_then_power@primary, mapped_file@primary: `perdure run --name dd-case799917 --mount` has failed for 90 s: perdure: dd-case799917 has already run and exited; use --replace to start afresh, or another --name
```

The likely cause is that `mapped_file` is out of date. It insists that a durable `dd` overwrite a file that `surveyor` has mapped with `MAP_SHARED`.
Since `78b3995e` such a write [waits 2 s and fails with `ETXTBSY`](../../docs/design/files.md#shared-mappings).
Both `dd`s exited with status 1, after 3.1 and 2.6 s. But a search of the record did not find that error, and the failure was not reproduced, so the cause is unconfirmed.

A replacement as strict would demand `ETXTBSY` and an unchanged file under a shared mapping, and overwrite a second file that is only mapped privately.
That was [done later](check.md#release-030), which confirmed the error and added the promises below.

## Promises that the check's list lacks

| Promise | The project's own tests, which were not run here |
|---|---|
| Read-only mounts, and grants of single accounts and queues | `tests/e2e/test_rights.py` |
| A viewer's key changes nothing | `tests/e2e/test_viewers.py` |
| A hot copy of a node's folder counts as wiped | `tests/e2e/test_hot_copies.py` |
| A write that a shared mapping would miss gives `ETXTBSY` or `SIGBUS` | `tests/kernel/file_mappings_test.cc`, `tests/storage/snapshots_test.cc` |

`lease-term` bounds a lease's length only when there is no fault, so it does not judge that a slow shard no longer stretches one.

## The fault cases

59 of 206 ran, four at a time, and all passed: the 11 of `6-wrong`, the 36 of `1-lost-data`, and the first 12 of the 38 in `2-wrong-answers`.

## What did not run

- The kinds `wipe_node`, `orphans`, `clean_stop`, `upgrade` and `rotate_key`, for which the check had no time left.
- The other 147 cases, and [the adapted copies](cases.md).
- `tools/simulate`.
