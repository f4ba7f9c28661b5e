# Known limits that were first shown by scripts

Each had been found by reading, or left over by a fix. Each script is in `tests/known_issues`, was seen to fail, and passes with `CONTROL=1`. No fix was built with them.

| Script | What was seen | Why it stays |
|---|---|---|
| `another-disk-below-the-root-is-served` | A confirmed file gave `ENOENT` | [Operators may mount several disks in turn](old-snapshot-below-the-root.md) at one place |
| `lone-nodes-snapshot-loses-a-journal` | `up` gave 0, and a process and its journal were gone | [Only starts are counted outside the disk](lone-node-restored-with-control.md). A witness of each commit would be a second replica |
| `undone-write-is-made-again` | The job's bytes replaced the host's | [An undone write looks like a lost one](../time-of-death.md#what-cannot-be-decided) |
| `mapping-mixes-a-mapped-writers-versions` | A mix within 5 s | [Stores through a mapping set no times](copied-mapping-mixes-versions.md) |
| `new-site-on-an-unlisted-mount-point` | `up` made a site | [Nothing on the machine that this user can see](site-disk-not-mounted.md) says that a disk belongs there |
| `repeated-replace-misses-an-edited-module` | Status 0 from the old module, with a notice | [A digest of all its files would pay twice](repeated-replace.md) |
| `rerun-repeats-a-setval-from-data` | One number was drawn twice, though the client got 40001 | [The proxy judges SQL by its text](redo-repeated-setval-and-foreign-reads.md) |
| `parallel-mapping-outlives-a-truncation` | A read past the end succeeded | [A running process's map changes at its next stop](host-mappings-outgrew-the-map.md) |
| `kept-exception-hides-a-message` | The message was away while the exception lived | The traceback holds the `Call`. A second handler that raised in the clean-up hid nothing, at each of 100 points |
| `touched-module-is-reported-as-changed` | A false report | [A source that was never opened](other-machines-bytecode-is-reported.md) has no hash |
| `old-database-is-converted-in-memory` | 666 MiB for a database of 400 MiB, and 33 MiB at the next start | The log's frames are gathered until the commit |
| `full-btrfs-disk-stops-a-start` | The node exited, with an empty log | Probably, the snapshot keeps the blocks of the reserve |
| `run-that-never-arrived-is-refused` | "May have run" | [The log keeps one mark](late-commands.md), and not the IDs |

These got no script:

- A process whose kernel state passes 2,000 MiB. Its pipes stop at 256 MiB, and its inner sockets have a limit too. It would take some 70 open listings of 115,000 long names each, and two of those took a minute.
- A write of 0.2.0 that is [set aside after a `touch`](old-write-is-set-aside-after-a-touch.md). In the stored site, which is a copy, it was made again.
- [Late errors](short-lost-write.md) in a process of 0.2.0, which needs that release to start it.
- A clock that is set back, which would be the whole test machine's.
- etcd that is lost amid the import from 0.2.0. The volume shards are created in one round of messages, which was not hit.
- A slow copy that is [seeded again](slow-disks-kept-servers-down.md) for a large record, which was not tried.
