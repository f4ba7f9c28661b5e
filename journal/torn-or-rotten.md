# Telling a torn last frame from a rotten one

**Problem.** A start dropped an unsound last frame of the node's log as a torn write. On a one-node site, one flipped bit there took
acknowledged journal entries away in silence. A really torn write must still start unaided.

| Option | Cost | Outcome of rot |
|---|---|---|
| Sync a commit mark after each frame | Two syncs for each commit, so only for lone nodes | Refused |
| Write each frame twice | Twice the bytes, so only for lone nodes | Mended, unless it hits both |
| A checksum in each sector | A new layout, and a copy for each frame | Refused |
| Use the blanks that already lie under a frame | None | Refused |

None but the last was built. A frame is written over durable blanks, and a disk writes a sector whole or not at all. So a torn frame still
has a blank in it, and rot cannot make one, as a blank has a salted checksum.

A frame that outran the blanks was the exception. It already took two syncs: one for a blank at its end, and one for itself. Now the first
writes all but its first sector, and the second writes that. The syncs and bytes are the same. So the rule holds on every site, and a
replica whose last frame has rotted is refilled, where it passed for an old disk. The log's format is 4, since a torn large frame of format 3 has no blank.

**Tests.** `LoneDamage.AnywhereInTheLastFrameIsRefused` failed in 13 of its 18 cases before. `IsNotFoundInFramesOfAnySizeThatAPowerCutHasTorn` is the other half.

**Other single copies.** A server's redo log and SQLite's own log also end at the first unsound record. They needed no change: a shard's log has the
server's position before anyone is told of a write, so a server that lacks it is refused as an old copy.
`test_a_server_whose_last_write_has_rotted_does_not_serve_without_it` shows that, and passed unchanged. Blobs are checked against their IDs.

**A second reading** found no tear that leaves no blank. Three sites that 0.2.0 had begun then took 68 power cuts on loop disks, under journal writes of 10 B to 300 kB and during their starts: a lone node on ext4 and on XFS, and three nodes on ext4.
Each start needed no help, found no damage, and had every line that had been shown. Such a cut stops the file system, so tears within a write are left to the simulator.
