# Another site's disk rebound this site's servers

**How it showed.** One machine started with another site's folders. Its table of names spread to every replica, and with every right folder back the
site's own ledger was still refused.

**Found by.** A tester of the store and the servers, who tried to break [the fix for a foreign store](bug-foreign-store.md).

**Cause.** Tables carry no site, and merge by the higher binding and incarnation.

**Fix.** A folder records the key that it last ran under, and a machine each key that has been in use on it. If the folder's is none of those, or it has none
as under release 0.1.0, the part compares its table with the control store's bindings before it listens, and deletes one that shares no volume with them.
At first only the keys that the site still held counted, so a part that was stopped during a rotation waited for the control store, and a folder with no record was believed.

**Test.** `test_another_sites_table_of_names_is_not_believed`, which failed without the fix, and `test_nor_does_one_that_was_stopped_during_the_rotation`. For the two later
changes, scripts with the same steps failed before and passed after.

**Cost.** One more file in a folder, and one for each key beside the key file. After an upgrade from 0.1.0, a part asks the control store for up to 3 s, at each start until one has reached it. That was 15 s at first, which a second reader found to hold up a start without etcd.

**A second fix.** A table was still believed if the other site had the same key, or if the control store stayed away. `last-key` now has the folder's machine and path too. A folder from
another place is checked whatever its key. If it cannot be, a replica waits. The `same-key` case of the first test, and
`test_nor_while_the_control_store_cannot_be_read`, failed without that. So a site whose folders have all moved serves no call until etcd has answered once.
At first such a replica exited after 15 s. A second reader found that this failed the first `up` of a moved site that is started machine by machine, as `test_a_site_that_has_moved_starts_before_its_etcd` did.
At first too, such a node deleted its table. That reader lost the bindings so, in a move with empty replicas and an empty etcd, and an empty queue was served. A node now keeps it:
`test_a_node_that_has_moved_keeps_a_table_that_it_cannot_check` failed before.

**Still open.** A foreign table is believed if the control store has no bindings, which `tests/known_issues/foreign-names-fill-an-empty-etcd.sh` shows. By reading, so is a node's or one of release 0.1.0
while etcd is away, and one that an earlier site left in the same place under the same key.

**Failed attempts.** None was built, but these were worked through:

| Way | Why not |
|---|---|
| Ask the control store at every start | Each restart would wait for etcd |
| Drop every table that cannot be checked | A site that moves to new machines with a fresh etcd looks the same to each part, and would lose its only record of the bindings |
| With no bindings, compare with the other parts' tables | They make the same check before they listen, so a site that has moved would wait for itself |

**Second reader.** Rotated the key three times on three nodes, with restarts between. No table was dropped. Found that
`last-key` is written only at a start: after a rotation, every restart of a node took 15 s for as long as etcd had no quorum,
and not only the first. Tried no foreign folder. Another ran that case again once it was mended, and both restarts took 1 s or less.
A third started a site of 0.1.0 with no quorum of etcd, which took 16 s, and under 2 s before the check of unmarked tables.
Another renamed the folder of a site of one node and of three, stopped and crashed, and reached it by a link. It also started a moved site machine by machine, and with etcd emptied. Each served again within seconds.
