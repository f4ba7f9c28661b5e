# A conversion filled every node's disk

**How it showed.** 230 MiB were sent to nodes with disks of 200 MiB. Unrelated processes stopped, and the pinned server could not start again.

**Found by.** An outside tester of the operator's commands.

**Cause.** Nothing compared the data with the room, and nothing could take a conversion back.

**Fix.** The command asks the members for their room first, and each second while they receive. If one lacks it, the conversion is taken back and the
members erase their copies. A rebind goes on if a majority has room.

**Test.** `test_a_conversion_that_does_not_fit_on_the_nodes_costs_nothing`.

**Cost.** None.

**Failed attempts.** None.
