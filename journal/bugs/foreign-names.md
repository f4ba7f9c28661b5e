# Another site's disk rebound this site's servers

**How it showed.** One machine started with another site's folders. Its table of names spread to every replica, and with every right folder back the
site's own ledger was still refused.

**Found by.** A tester of the store and the servers, who tried to break [the fix for a foreign store](foreign-store.md).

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

**A third fix.** A table was still believed if the control store had no bindings, and a node's or an unmarked one while it was away. An empty store now gets 3 s to be filled by the other replicas.
Failing that, the tables of most nodes stand in for it. A table that nothing could check is checked again at the next start. Both cases for `names-0` of `test_nor_if_only_the_other_parts_know_better` hung without that.
So a site that has moved and has an empty etcd starts 3 s later, once.

The script that had shown this stopped its site within 0.5 s of its founding, before the node had saved a table. That site had no record of its bindings, and its ledger was refused with no foreign table too.
With a pause of 1 s, it failed before the fix and passed after.

**What those fixes missed.** A table that an earlier site left in the same place under the same key was never doubted. One of release 0.1.0 was believed
if etcd was away at the first start after the upgrade, when no node has a table. A table now carries [the site's ID](../site-id.md), and `last-key` is gone.
One with no ID waits until it can be checked. The tests are in `test_identity.py`.

**Failed attempts.** None was built, but these were worked through:

| Way | Why not |
|---|---|
| Ask the control store at every start | Each restart would wait for etcd |
| Drop every table that cannot be checked | A site that moves to new machines with a fresh etcd looks the same to each part, and would lose its only record of the bindings |
| Let any one other part's table decide | One foreign node would make a site that has moved drop all its own |

**Second reader.** Rotated the key three times on three nodes, with restarts between. No table was dropped. Found that
`last-key` is written only at a start: after a rotation, every restart of a node took 15 s for as long as etcd had no quorum,
and not only the first. Tried no foreign folder. Another ran that case again once it was mended, and both restarts took 1 s or less.
A third started a site of 0.1.0 with no quorum of etcd, which took 16 s, and under 2 s before the check of unmarked tables.
Another renamed the folder of a site of one node and of three, stopped and crashed, and reached it by a link. It also started a moved site machine by machine, and with etcd emptied. Each served again within seconds.

**A second reader of the third fix.** The removed script was wrong, and still fails 3 times of 3. Its node had saved no table, so its copy overwrote the site's last record of the bindings.
With that record deleted and no foreign table, the ledger was refused too, 3 times of 3. With a wait for the node's table, the script passed 3 of 3.
`test_nor_if_only_the_other_parts_know_better` is as strict for a site that has a record: it also wants the log's word, and reads back a write. It leaves out the other site's retirement of its ledger, which the passing script kept.
That reader also emptied etcd on four machines, and gave foreign tables to one machine, to all three replicas, and to those and a node. Each foreign table was dropped. The site also served after a move, with and without its replicas' folders. Each start took at most 4 s.

**A fourth fix.** [The site's ID](../site-id.md) replaced all of the above but the check of a replica's table from 0.1.0 or 0.2.0. A node saved its own such table under the site's ID, unchecked.
A second reader upgraded a site with one node's table from another, whose ledger was retired. All was well until a names replica got an empty disk: it recalled that entry, and the ledger was refused as retired. 0.2.0 had dropped the table.
A node now compares it with the first replica's, and waits for nothing. `ANodeKeepsATableThatHadNoIdOnlyIfItIsOfItsSitesVolumes` failed before.

**A fifth fix.** A replica that was already empty at the upgrade recalled the table before the node could check it. On a real site of 0.2.0 with three nodes, `up` then refused the ledger as retired.
A node now sends such a table as unchecked, and neither saves nor uses it. A replica believes it only if it shares a volume with the control store or a checked table, or, failing both, with most nodes' tables.
The same site then served, also with etcd wiped. The tests are `OldTables.*`. If the only table left anywhere is another site's, it is still believed: nothing else records the bindings.
