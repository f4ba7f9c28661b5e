# One ID for a site

**Problem.** Each kind of folder guessed in its own way whether it was this site's. A store had a random ID. A table of names was judged by the key that it last ran
under, by a hash of its path, and by whether it shared a volume with the control store. A lone node had a random number of its own. Three known issues were the gaps between these:

- An earlier site's table in the same folder, under the same key, was never doubted, and the site's servers were refused.
- An empty node took the ID of the first peer that it met.
- With the nodes and the control store lost, the coordinator made new shards under bound names. The servers fenced their low ballots, and `status` said healthy.

**Design.** The store's ID is now the site's. It is copied to `site.toml`, to a manifest in each folder, and to each table and each batch of one.
One check compares the manifest with the file. [The design page](../docs/design/restart.md#disk-identity) has the rules. The hard part was what the file's ID may overrule,
since the file is often read-only, has a copy on each machine, is regenerated by scripts, and is copied to make a second site.

| Option | Why not |
|---|---|
| `up` draws the ID as it writes the file | It would outlive the site. Two foundings under one file would share it, and the store would mix their logs, which [has lost data](bugs/foreign-store.md) |
| Never found a site whose file has an ID | Safest against disks that are not mounted. But a copied file, or emptied folders, made a new site in both earlier releases, and people rely on that. It is kept where the file is read-only |
| Found again, and forget the old ID | The real disks of a site that started before they were mounted would then be refused for ever. Hence `former_ids` |
| Let most nodes always overrule the file | A site of one or two nodes would take up another's folders without a word |
| Poll the nodes at every start, and keep nothing in the file | A restart would wait for a round, and for the patience given to each dead machine |
| An empty node takes an ID from two peers | [Tried before](bugs/foreign-store.md): a site that grows from one node has no two. The poll leaves empty nodes out of the count, so one is enough there |
| Found new shards with ballots from the clock, as `accept-loss` does | It ends the fencing, but a site whose nodes' disks are only late would start as a new one |
| The coordinator looks only at the control store's bindings | It races with the names replica that is putting them back. So it asks the replicas too, and a new replica binds nothing before the founding |

**A wrong guess.** The poll at first needed most of the nodes in `site.toml`. A file that listed a node which was yet to be added, or many that were gone for good, then kept
the names replicas waiting for ever (`test_a_restart_needs_no_coordinator_to_find_an_added_node`). Nodes that own most shards now count too.

**What went.** `site/foreign_names.cc` with its files `last-key` and `key-ids`, and the lone node's `home-N`. What is left of them only opens the data of earlier releases.

**What stayed, and why.** Of the other units that ask about a folder, none asks whose site it is in a way that an ID can answer.

| Unit | Its question |
|---|---|
| `store/identity` | The same one, but the store must have the ID durably before its first replica, on a disk that the simulator provides. It is the source that the manifest copies |
| `site/lone_node`, `serving/last_run`, `kit/core/identity` | Is this copy the latest? A copy has the same manifest |
| `site/twin`, `kit/external/claim` and `token_file` | Is this the site, or a copy of all of it, ID included? |
| `site/site_disk`, `site/mount_watch`, `storage/root_record` | Is the right disk mounted, when the manifest itself is on it? |

A node's count of starts could move into the manifest. It stayed in a file's name, which can neither tear nor rot: a damaged manifest is simply written again, but a damaged count would refuse a sound site.

**Cost.** A start in place reads one more small file. A new site waits for all its names replicas as well as its nodes, and its names wait for its shards.

**A second reading.** A poll first needed most of the nodes in `site.toml`. A site of eight with four retired and switched off, which 0.2.0 started, then had no name service, and with a read-only file would
have had none at any start. Now the only ID among nodes that own most shards wins too. A quorum of each shard would not do: another site's lone node is one by itself, but owns nothing while listed nodes are silent.
The check of an old table waited for etcd on that site, and now takes the word of one node that has the ID. A site of 0.1.0 with half its nodes gone has no ID, and still needs etcd for that.
A node's old table [went unchecked](bugs/foreign-names.md).

These held, on four machines with a file each, run by an unprivileged user, with the files writable and read-only: an upgrade from a crashed 0.2.0 with one machine dark and no etcd, a restart so,
a node with an empty disk afterwards, and a wiped etcd. So did a new site started machine by machine in the layout of docs/install.md, without systemd. A ledger's folder that outlived all the other parts was refused by the new site.
