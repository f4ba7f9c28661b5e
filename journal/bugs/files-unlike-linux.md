# Silent differences from Linux's files

| How it showed | Cause | Fix | Test | Cost |
|---|---|---|---|---|
| Records of 6 MiB, each one `write`, were torn by another child's | A write goes in pieces of 1 MiB, and may block between them | Other writers to that file wait while one is half done | `WriteBehind.NothingComesBetweenThePiecesOfOneWrite` | Each write to a file looks at the image's threads |
| A file in `/tmp` that was written after 3 s of computing bore the time before that | It was stamped with the last clock reading in the log | The clock is read | `test_a_private_file_bears_the_time_of_its_write` | A log entry for each change to a private file |
| A host file that another program changed through a shared mapping was read as it had been | A pin was used again if the file's times were the same, and such stores often leave them | The bytes are compared. A file over 8 MiB on ext4, XFS, Btrfs or overlayfs is synced once instead, after which a store changes its times | `Pins.AStoreThroughASharedMappingShowsInTheNextPin` | Each open of any other host file reads it whole |
| `mremap` of a bundled file showed the next file of the archive | The mapping simply grew | It fails with `ENOMEM`, as for a file that is mapped by copying | `test_no_mapping_shows_the_next_bundled_file` | The program must map it afresh |

**Found by.** The review of release 0.1.0.

None of the costs was measured.

**Second reader.** Three children appended records of 9 MiB through a crash, with and without `--parallel`, and none was
torn. The change to pins was read only, and the other two were not examined.
