# Many floods of `/tmp` stop a steady neighbour

**How it showed.** Thirty processes filled `/tmp` on disks of 128 MiB. A neighbour that did not grow waited for disk space until they were removed.

**Found by.** The work on [disk space](../disk-space.md).

**Cause.** A process waits once it holds over twice the room left, so the largest stop first. The neighbour is the largest: it held 15 MiB, and each flood under 10.
The floods took the room down to 3 MiB.

**Fix.** Growth stops at a headroom, which processes that do not grow may use ([the design and its runs](../disk-space.md#room-for-steady-processes)).

**Test.** `AllowanceTest`, and `test_floods_of_private_files_leave_room_for_a_neighbour_that_is_larger`.

**Cost.** Growing processes cannot use the last sixth of a node's space, or its last 128 MiB if that is less.

**Failed attempts.** In a tight room, a process was weighed by how much it had grown since the room became tight, times a factor, and not by what it held.

| Growth counted | Factor | The neighbour went on |
|---|---|---|
| Memory | 4, 8, 16 | in none of 6 runs |
| Memory and `/tmp` | 4 | in 2 of 2, with 1 to 3 MiB of room |
| Memory and `/tmp` | 16 | in 2 of 2, with 5 to 30 MiB |
| Memory and `/tmp` | 48 | in 1 of 2. In the other it was held itself, beside 34 MiB of room |

So growth is the right measure, but that version was not kept. A new process is all growth, so by arithmetic a factor of 16 holds a new Python program beside a single flood,
where it runs today. The factor would have to follow the number of processes that grow, which is known only for each shard.

**Second reader.** None yet.
