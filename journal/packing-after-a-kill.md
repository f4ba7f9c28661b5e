# Keeping a killed process's private files

## The problem

Release 0.3.1 ended a killed process by dropping its image, and had to get the private files out before that. A kill must end, so the attempt had limits, and each limit lost files:

| Case | What was lost | Script |
|---|---|---|
| The replay took over 20 s | the files written after that point | `kill-in-a-long-replay-drops-new-files` |
| The disk was full | all, with no warning | `kill-on-a-full-disk-drops-leftovers` |
| The node had no memory, and the checkpoint had no files | those in the log | |
| The program was already ending | all | |

Processes that were known to have files ignored the node's memory instead. Sixteen of 100 MiB took a site with a node of 400 MiB to about 1 GiB.

## Options

| Option | Verdict |
|---|---|
| Longer limits | Moves the loss. A replay can be as long as `--checkpoint-every`, and a full disk can stay full |
| A state "being killed" that lasts until the files are packed | Locks, leases and messages would stay held all that time. `rm --purge`, which frees a full disk, needs a process that has ended |
| End at once, and leave the old checkpoint in its place | The farewell rewrites the checkpoint's servers and parting, which a replay also reads |
| End at once, with the old checkpoint nested in the new one | Chosen |

None but the last was built, and no timings were taken.

## The design

The end is the small record that a kill on a full disk already wrote: it needs no new blob, and leaves the batches in place. It now also holds the last checkpoint, as `Checkpoint.unpacked`.
So the store, backups and trimming keep those blobs with no new rule, and every command sees a process that has ended.

Whichever node owns the shard builds a scratch history from that record, and rehearses it (`node/leftovers_packer.h`). That appends nothing. One later record names the archive and lacks `unpacked`,
so a crash at any moment leaves either the image or the archive. A process that is live at the kill is packed from its kernel, and the nested checkpoint serves only after a crash.

The farewell drops the snapshots that servers keep for mapped files, and a replay may read those. So it waits for the packing if the checkpoint or the log may have one. Otherwise it goes first.
The record that names the archive may be drafted before the servers answer, so the node clears the servers again after it.

## Costs and limits

- The image's space is freed later. On a disk that stays full, `rm` frees it and gives the files up.
- `run --replace` and `restart` wait for a replay that used to be cut off at 20 s.
- A replay that diverges, or that loses twenty lives, gives the files as of that step or of the checkpoint. Nothing better exists.

## Earlier programs' archives

The limit of 16 was there because every base names each archive, and held small ones inline. They now go into blobs, and past the latest 16 each is charged 1 MiB of the room.
A charge for all of them was rejected: a process with `--disk 1MiB` would then keep fewer than before. 
### Past the room

Any command used to drop the oldest archives in silence. A program may fail for ever and leave a file each time, and disks are finite. So no design keeps every archive, restarts for ever and leaves the disks to others. One of the three must give way.

| Option | Verdict |
|---|---|
| Keep all | One worker in a crash loop fills the disks, and so stops every process of its shard's nodes |
| Stop restarting | Under `--restart` or in a fleet, a program that leaves one small file at each run would stop for good after 1,024 runs. That breaks **progress** to save the oldest scratch files of runs that have all been made again |
| **A command refuses, and an unattended restart drops and reports** | Chosen, and the only one built. Nothing goes unless the user has given `--drop-leftovers`, `--restart` or a fleet's file |

A program that still runs has not left its files yet, so the check supposes that it will. `run --replace` and `upgrade` thus refuse before they touch it, at the price of refusing one command early if it leaves none.
`test_a_program_whose_successor_would_drop_the_oldest_runs_on` and its two neighbours failed without the change. An unattended restart [now waits too](bugs/unattended-restarts-dropped-leftovers.md), unless the user has consented.

## Second reader

Amid the packing, the files survived each of: two crashes of the whole site, `down`, `drain`, a backup and its restore, a change of retention, `restart`, `run --replace` with and without a crash, and absent servers.
So did those of 150 paused processes that were killed as a node failed, of 24 kills that raced their node's crash, and of crashed sites of 0.3.1. A damaged checkpoint gave an error that names `perdure rm`.

One cost remains. While the server of a mapped file is away, the replay waits for it, and so the process's messages at other servers stay taken. `kill` says so, and `rm` frees them.
