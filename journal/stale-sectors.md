# Writing the log once

**Problem.** [Blanks](torn-or-rotten.md) go ahead of every frame, so each byte of the log was written twice. And 24 frames a second outran them under the reference load, and took two syncs on a thread.

| Option | Verdict |
|---|---|
| Blanks further ahead | Not built. It ends the double syncs, and saves no bytes |
| A checksum in every sector, so that any sound older sector is a blank | Not built. It needs a new layout, and a copy of each frame at a restart |
| **A reused file's first frame lists a sum of each stale sector** | Chosen. It takes 0.8% of the file, on the disk and in memory |

In single runs on five nodes, the log's writes fell from 17.7 to 11.1 MB/s a node, and its thread's CPU from 8.5 to 2.0 ms a second.

Two cases would have let rot pass for a tear:

- **A sector of zeros,** which is also what a disk gives for a lost one. The list ends before the first, and real blanks follow.
- **A new sector that equals the stale one,** as when records repeat. That frame takes two syncs and says that only real blanks count within it. The rest of the file gets blanks.

So a load whose records hold runs of zeros, or repeat, gains little. Nor does a file's first use after a start.

**What it costs.** A disk that forgets its last writes has always looked like an old disk. One that forgot the blanks before them too used to be found damaged, and now also looks old.
