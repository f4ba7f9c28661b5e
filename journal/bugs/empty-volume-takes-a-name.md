# An empty volume took a replicated server's name

**How it showed.** etcd, every table of names and a ledger's own folder were lost. The ledger then served no accounts, though the nodes had them all.

**Found by.** Reading the code. An outside tester then showed it on the real system.

**Cause.** A name that the name service lacked counted as new.

**Fix.** The server's part, and a rebind, first ask each volume shard's owner for a volume of that name. The part binds the name to it.

**Test.** `test_a_server_whose_name_only_its_shard_remembers_keeps_its_data`.

**Cost.** On three racks or more, a new server's first start waits for every volume shard, [unless the site is new](new-servers-asked-every-shard.md).

**Failed attempts.** None.
