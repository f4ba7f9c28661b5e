# The log's AIO was refused in containers, and its failures were untested

**Found by.** A review of [the change](../cheaper-rounds.md), and runs under seccomp filters. No data was lost.

| Fault | Fix | Test |
|---|---|---|
| Perdure's own `seccomp.json` refused AIO, so a node in a container fell back to the thread | The profile allows the four calls | `test_the_containers_profile_leaves_a_node_its_aio` |
| Under a filter that refused only `io_getevents`, a node's first direct write never ended | The call is tried when AIO is set up | `test_a_node_that_is_refused_aio_still_commits` |
| The unit test of a failed write used `/dev/full`, which Linux refuses at submission | It uses a sealed file. Another test makes a short write | `DirectWriterTest.Reports*` |
| The lab's `fail_syncs` refused the submission, so only the thread met the failure. Its direct write had reached the disk by then, and outlasted the power cut | The submission is accepted, writes nothing and ends with `EIO` | `failed-sync`, and the short random mix |
| No test needed `RWF_DSYNC`, since a loop device keeps a direct write through a power cut | A test counts the device's flushes: 836 for 200 payments, and 24 to 27 without the flag | `test_each_commit_flushes_the_devices_cache` |

**What held.** One node ran on ext4 (with sectors of 512 and 4,096 bytes), XFS, Btrfs and an overlay, through 174 faults: power cuts, kills with a start at once, frozen and full file systems, and log files made immutable.
Every line that a reader had seen stayed. Btrfs names no alignment for direct writes, so the thread makes them there.

**Cost.** One system call at a node's start.
