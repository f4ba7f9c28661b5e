# Tests that cannot collide

**Problem.** Tests failed for reasons that lay in other tests or in the machine.

- Two users' sites took each other's ports ([the run](runs/release-0.3.1.md#failed-runs-of-the-tests)). One user's tests could too, since the turn that hands out ports comes round to those of a stopped site.
- Tests that expect a healthy site failed whenever the machine's disk was over 90% full.
- All workers synced on one file system, and a run left 12 GB behind.
- Over 60 test files imported from other test files. Those helpers moved to modules first. pytest listed the same 1,967 tests before and after.

## Ports

| Option | Verdict |
|---|---|
| A network namespace for each worker | Chosen. It needs no change to the product, and holds for every user, for old releases' binaries and for ports that the kernel picks |
| A range of ports for each worker, held by a lock | Not built. The product would need a setting, which every test that builds its own environment would have to pass on. It would be the only way in a container that forbids namespaces |
| An address in 127/8 for each worker | Not built. `up` writes 127.0.0.1 into a new site |

An ordinary user needs a user namespace too, which only a process with one thread can enter. So workers start through `tests/own_network.py`, as CTest's tests do.
That costs about 30 ms of CPU time for each unit test. For an ordinary user, 196 end-to-end tests from 13 files passed that way, and so did the pooler's five. The rest were not tried.

## Disks

| Option | Verdict |
|---|---|
| ext4 on a loop device in memory, for each worker | Chosen. It is made in under 30 ms, and `discard` gives a deleted file's memory back. A worker held at most 1.5 GiB, and six together 5.6 GiB, by samples every 2 s |
| tmpfs | Not built. The storage server and the guards of a disk's identity treat it differently from a real file system |
| ext4 in a file on the machine's disk | Not built. Its syncs would still share a device, and its free space would be a fiction |
| Ignoring `disk-filling` in each test | Three places do. It does nothing for syncs, and the tests of the docs compare whole outputs |

With six workers, at a load of 200 to 490 on 32 cores, all 1,836 tests that ran passed. The labs and the scripts of issues ran separately.

The cost is that end-to-end tests no longer meet a real device's slow syncs by chance. The unit tests and the labs marked `on_disk` still use the machine's disk.

**What failed first.** A site that is not on the root disk leaves a note of its disk in `/var/tmp`, and drops its user's notes of disks that it cannot see.
Workers cannot see each other's disks, so they dropped each other's notes, and the test of those notes failed. Each worker's disk now covers `/var/tmp` too.

## Two tests that had failed once

- `test_removed_folders.py` had been changed to repeat its removal until the folder is gone. A second reading found the change sound: the rename before it is what the part notices, and no assertion changed. Its 11 tests then passed 20 times each.
- `test_a_program_cannot_use_up_its_nodes_descriptors` stays unexplained, and the output of its one failure was not kept. It passed 270 more times, at a load of 200 to 380 on 32 cores.
  Its margins are wide: the node held at most 193 of its 512 descriptors, and the program opened 120 files in each of three runs, where 33 to 128 pass. A clash of ports could have failed it, as it could any test.
