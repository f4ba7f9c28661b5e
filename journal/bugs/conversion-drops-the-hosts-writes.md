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
