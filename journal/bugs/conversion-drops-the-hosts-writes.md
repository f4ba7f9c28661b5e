# A conversion dropped what the host wrote meanwhile

**How it showed.** The host added a file while `server replicate` sent the data to the nodes, or rewrote one during the copy and kept its size and
time. The command gave 0, and the old state was served.

**Found by.** An outside tester of the operator's commands.

**Cause.** The tree was compared only just after the local copy, and without times of change.

**Fix.** `TreeWatch` compares again once the nodes have their copies and `files/` has been moved away. It includes each file's time of change,
allowing for the command's own loans of rights. After a change the shard takes the conversion back, and the server is pinned again. A repeat of a
killed command sends the files afresh. A quorum's copies must now have the hash of this try's first record, and not only its index.

**Test.** `Conversion.ALaterChangeIsNoticedThoughItKeepsTheSizeAndTheTime` and
`test_a_conversion_is_taken_back_if_the_host_writes_while_the_nodes_receive`.

**Cost.** Two more walks of the tree. What a program of the host writes after the command has ended, through a descriptor that it still holds, goes to
`NAME.pinned`.

**Failed attempts.** None.

## Stores through a mapping, on tmpfs and overlays

**How it showed.** A program of the host counted in a shared mapping during `server replicate`. On ext4 the command refused. On tmpfs it gave 0, and served
678 where the file had reached 877 before it was moved.

**Found by.** A developer, from a lead of an outside tester of the operator's commands.

**Cause.** Such a store moves a file's times only if its page is clean, and on tmpfs never. `TreeWatch` cleaned pages with `sync_file_range`, which
does nothing on an overlay, as a probe confirmed.

**Fix.** Except on ext4, XFS and Btrfs, it also compares a hash of each file's bytes.

**Test.** `Conversion.SoIsAStoreThroughAMappingThoughItMovesNoTime`, on tmpfs. An overlay was tried only by hand.

**Cost.** On those other file systems a conversion reads its files three more times. A file that its owner may not read is compared only by its times.
