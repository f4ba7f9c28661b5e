# A machine that was lost during a rebind left its server empty

**How it showed.** The machine that ran `server rebind` was lost while the nodes received the new volume. On its replacement the repeat said "No node has
a whole copy, so it starts empty", and gave 0. Three nodes had whole copies in `copies/retired/`, which no command read.

**Found by.** An outside tester of the operator's commands.

**Cause.** A rebind binds the name, and so retires the old volume, before it seeds the new one. A fetch asked only for the bound volume.

**Fix.** If the folder has no data, and the bound volume has never served and has no whole copy, the rebind fetches the volume that this one replaced
(`find_predecessor`), and says so. For that, nodes offer their retired copies, a shard describes a retired volume, and a binding keeps its former volumes in
order. It passes over volumes that were never seeded, and stops at a pinned one. As at any fetch, it reports records that the best copy lacks.

**Test.** `test_another_machine_goes_on_from_the_copies_that_it_retired`, which kills the command just after the binding, as it sends, and twice over.
`test_a_server_that_has_served_since_does_not_go_back_to_retired_copies` guards the other side.

**Cost.** A few more requests to shards, in a rebind with an empty folder. If the lost rebind was meant to go back to a backup, or to start a retired
server empty, the repeat goes on from the retired copies instead. The backup must be put there again.

**What the first fix missed.** An outside tester of that fix ran a plain `up` on the replacement first. If the shard had not yet heard of the new volume,
that made an empty database, which the repeat then went on from. Such a start is now refused before it makes one
(`test_a_start_there_leaves_no_empty_data_for_the_repeat`).

**Not tried.** Seeding first and binding last. An interruption would leave two volumes with one name, and `down`, `status` and the recovery of lost
bindings all find a volume by its name.
