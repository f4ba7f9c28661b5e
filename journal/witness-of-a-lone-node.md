# Noticing a snapshot of a site's only node

**The problem.** A lone node's starts are counted outside its folder. A snapshot from since the last start has the right count, so the site started on it, and a confirmed journal was gone.
The snapshot equals the disk after a power cut at that instant, so nothing on that disk can show it. That had been taken to mean that no fix exists. But another disk can show it.

## Options

| Option | Result |
|---|---|
| Count a further start each second | It misses the last second, and the script loses its journal within less. Each count costs two syncs. |
| Sync a witness with each commit | It is exact, and doubles the syncs that every call waits for. |
| Keep an unsynced counter on both disks | After a power cut either may be ahead, so a sound disk would be refused. |
| Write the number of the log's last batch to another disk, unsynced, after the log's sync and before any reply | Chosen. It is never ahead of a sound disk, and costs one write of 24 bytes to the page cache for each batch. |

The note is `last-batch`, beside the count of starts. It names that count, so a note of an earlier start or of an emptied store accuses nobody.
It is kept only if that folder is on another file system than the store. On the same one, a snapshot would hold it too, and the write could wait for the journal that the log keeps busy.

## The user's state folder

If `control/` shares the node's disk, the note goes to `perdure-logs` in the user's state folder. That was at first rejected, since a snapshot of a whole site is consistent, and the refusal depends on who runs `up`.
But such a site had lost confirmed work without a word, and the refusal says how to accept that. A copy that was made while the site was stopped still starts.

The file's name covers the path, inode and birth time of the node's folder, so no other site at that path is held to it. A folder on a network is not used, since the node would stand still whenever its server did.
The cost is one file of 24 bytes for each such site, which stays after the site is deleted. The tests are `whole-disks-snapshot-loses-a-journal`, and the second case of
`test_a_lone_node_on_its_own_disk_passes_a_crash_and_needs_a_word_for_a_snapshot`.

## What stays open

- **The machine has one disk,** or the user's state folder is on the site's disk or on a network. Nothing else that the node can write would outlast the snapshot.
- **The servers' folders** would serve where `control/` shares the node's disk and they do not. The node would then write to a server's disk on its commit path, and stand still whenever that did.
- **The power fails too.** The note was at first as old as the kernel's last write-back, about 30 s by default, and a snapshot from within that time passed.
  An `fdatasync` after each note was built and not kept. It runs on the node's loop, so every call and command of the site would wait for the slower of two disks.
  On a crowded machine with a fast disk, 500 journal syncs took 0.30 and 0.87 ms each without it, and 0.77 and 0.60 ms with it, which shows nothing. It was not timed on a slow disk.
  A thread now syncs the note, ten times a second at most, and no commit waits for it. So a snapshot passes only if all that it lacks was written in the last 0.1 s and one sync before the cut (`LogWitnessTest.ANoteOutlastsAPowerCut`).

## Second reader

A lone node on a disk of its own ran three jobs that wrote journals, through 88 restarts. They followed 21 cuts of its file system with no flush of the journal, 8 kills, 19 rounds of kills during a start, 15 clean stops,
8 removals of the witness, 11 zeroed notes and 6 moves of `control/` by copying. It was never refused, and no journal lost a line that had been read.
By reading, the note is written on the node's loop, so the node stands still while the file system of `control/` is frozen.
