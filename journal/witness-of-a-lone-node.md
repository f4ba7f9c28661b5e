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

## What stays open

- **The whole site is on the one disk.** The note could go to the user's state folder. That was rejected. Putting a whole site back is how a snapshot is used as a backup, and the result is
  consistent. The state folder belongs to one user, and is often on the same disk, so the refusal would depend on who ran `up`. `whole-disks-snapshot-loses-a-journal` shows the loss.
- **The servers' folders** would serve where `control/` shares the node's disk and they do not. The node would then write to a server's disk on its commit path, and stand still whenever that did.
- **The power fails too.** The note is then as old as the kernel's last write-back, about 30 s by default. A snapshot from within that time passes.

## Second reader

A lone node on a disk of its own ran three jobs that wrote journals, through 88 restarts. They followed 21 cuts of its file system with no flush of the journal, 8 kills, 19 rounds of kills during a start, 15 clean stops,
8 removals of the witness, 11 zeroed notes and 6 moves of `control/` by copying. It was never refused, and no journal lost a line that had been read.
By reading, the note is written on the node's loop, so the node stands still while the file system of `control/` is frozen.
