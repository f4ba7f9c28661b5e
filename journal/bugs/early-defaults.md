# Defaults, and what the code assumes of others

We reread every warning and limit in the product and its docs, and read the code's use of Linux, etcd, OpenSSL
and SQLite for what each promises. But for the first, each test below failed before its fix.

| Symptom | Cause | Test |
|---|---|---|
| A link sealed any number of records under one key | RFC 8446, section 5.5, allows AES-GCM about 2^24.5 full ones, which a link between partners can pass within hours. Links now send TLS's key update. Ending the link instead would have looked like a failure to its peer | `NoKeySealsMoreRecordsThanItsLimit`, `ThePeersKeyUpdatesAreFollowed` |
| An acknowledged write was lost after a failed sync | Linux reports that failure once. A thread took it, and the server acted on it up to a second later. After a stop in between, the next start trusted the cache | `FailedSync.*` |
| Files on two file systems under one root had the same device and inode number | The host's numbers were passed on without their device | `FilesOfTwoFileSystemsNeverShareANumber` |
| An open file's inode number changed when it was removed | The copy in `kept/` showed its own. Keeping the host's old number would be worse: the host reuses it, and a program that checks its lock file would take the new file for its own | `AFileOnAnotherFileSystemHasOneNumber*` |
| `storage get` emptied a file that it was asked to copy onto itself, as on a personal site | It truncated the local file first | `test_getting_a_file_onto_itself_keeps_it` |
| Every user could read `server.db` in a folder that was made beforehand | SQLite makes its files with mode 644 | `OtherUsersCannotReadItsDatabase*` |
| A key file that every user could read was used without a word | Nothing looked at its mode | `KeyFile.OneThatWasCopiedCarelessly*` |
| etcd took settings from the shell that ran `up` | Each of its options has a variable, and `ETCD_CONFIG_FILE` replaces all options, those for TLS too | `test_etcd_takes_no_settings_from_the_shell` |

A number of our own costs a look at each listed file. `perdure run -- ls -f` of 20,000 files in memory took 0.15 to
0.19 s on another file system, and 0.05 to 0.07 s on the server's own (three runs each, on a busy machine). So the
server's own keeps the host's numbers, and an open folder there still changes its number when it is removed.

## Read, and found right

This was a reading, with no new experiments.

| Of | What |
|---|---|
| seccomp | The architecture is checked first, and x32's numbers match no rule. The request is zeroed before it is received. Only a register decides a `CONTINUE`. A withdrawn request is expected |
| userfaultfd | `UFFDIO_COPY` and `UFFDIO_ZEROPAGE` may stop short, and give `EAGAIN`, `EEXIST` or `ENOENT`. A fault that cannot be served is woken. Only user-mode faults are asked for, so the node fetches a page before it reads it |
| `PAGEMAP_SCAN` | A scan goes on from `walk_end`. Swapped pages count as a process's own. `doctor` tries the tracking |
| io_uring, `O_DIRECT` | A buffer outlives its request. A short write is a failure, and a short read is repeated. A refusal falls back to a thread. Durability rests on `O_DSYNC` |
| `fsync`, rename, link | New names are synced in their folder. The node's log leaves a file after a failed write. The error that `sync_file_range` takes is not dropped |
| etcd | Reads are linearizable. Nothing watches, so compaction cannot bite. A request that was sent is not sent again. A member that lost its data is removed and added, one step at a time |
| OpenSSL | Nonces follow section 5.3. Each link has a fresh X25519 exchange. No certificate can stand in for the key. There is no early data |
| SQLite | WAL with `synchronous = FULL`. Only `SQLITE_FULL` is survived, by a rollback that allows for SQLite's own. After another failure there is no checkpoint at close. One connection writes and checkpoints |

## Left

- A server that is killed during the very sync that fails trusted the cache at its next start. Marking each sync
  beforehand would have made most kills redo edits over other programs' later ones. It has since been fixed: see [below](#the-case-of-the-failed-sync), and `tests/storage/failed_sync_test.cc`.
- A thief who holds the key is an operator, and no exchange that the key authenticates can shut one out. That
  would take a key for each machine. [Replacing the key by hand](../../docs/maintenance.md#if-the-key-has-been-stolen) works.
- An identity does not name its file system, since few have a lasting ID. The tops of two ext4 disks that were made in
  the same second, or the files of a cloned disk, may have one identity if one server serves both.
- `RLIMIT_CORE` does not stop a dump into a pipe. If a stub itself crashes, the host's collector may get a program's memory.

## The case of the failed sync

[`failed-sync-then-kill.sh`](../../tests/check/cases/failed-sync-then-kill.sh) waited for an `fsync` to succeed on the failing disk. That
[now waits for the file's own sync](fsync-skips-the-file.md), so the writer was moved to the background. Somebody who had not adapted it
found that copy **less strict** than the original:

- The server had already stopped at its failed sync when it was to be killed before it, so that way only repeated the control.
- No write was confirmed before the failure any more, though a `close` still does that.
- The writer's status was printed, and not checked.

The copy that is kept kills the server as it enters the file's sync, and demands that another program's `fsync` gets the error. It tries each way
with a `close` and with an `fsync`, and checks the status. On 0.1.0 all four kills lose the write, and both controls keep it. At `e9d58e8` all six keep it.
