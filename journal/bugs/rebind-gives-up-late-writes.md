# What a rebind or an accepted loss still gives up

**How it showed.** A pinned server is rebound while its old folder still serves where neither the command nor the name service can reach it, and what
it confirmed until then is lost. After `shard accept-loss`, a pinned copy that lacks its last 2 s is admitted, and a replicated ledger may lack its
last transfer.

**Found by.** Reading the docs, and the case `accepted-loss-condemns-server`.

**Cause.** A rebind is the operator's order to go on from other data, so all that only the old folder has is given up, whenever it was written. The
fence is in place before the command returns, so nothing later is confirmed. After an accepted loss, the last position or record may have been only on
the disks that are gone.

**Fix.** Only in part. A rebind now takes a copy that is ahead of the log, from any node. What no remaining disk has recorded cannot be recovered or
noticed.

**Test.** `test_a_rebind_finds_a_copy_that_the_shards_log_has_forgotten`.

**Cost.** None.

**Failed attempts.** Refusing a rebind while the shard still grants the old server leases was dropped unbuilt. An idle server holds none, and a busy
one that cannot be reached is what the fence is for.

## A second attempt

In `accepted-loss-admits-an-old-copy`, every node loses its disk, the loss is accepted, and the ledger's folder is put back from just before a confirmed transfer. Only the nodes and that folder knew of the transfer.

| Option | Verdict |
|---|---|
| Hold each reply until the name service has its position | It adds a round trip and a sync to every write, and the name service's outage would stop all calls. It only moves the case to the loss of those disks too |
| Note each position elsewhere on the server's machine | That catches a folder that is put back alone, but not a machine's snapshot. It was not built, as it costs every write for a case that needs the loss of all nodes as well |
| Refuse every pinned server after an accepted loss | The operator's one way on would be a rebind, which admits the same copy, and makes every handle stale even where the folder is sound |
| Ask clients | Those that still run do show their positions, and the copy is then refused. A command that has ended cannot |

What is left on the disks equals a history in which the power failed just before the transfer, and in that history the folder must be admitted. So this stays an assumption of the guarantees, and a known issue.

**Second reader.** I could not refute this. Any further witness must be written before each reply, and is one more disk that the same accident can take.

## An old server that still serves

The refusal that had been dropped unbuilt was built after all, with commits in place of leases. A pinned server logs its position with its shard before it confirms a write, and a rebind must reach that shard anyway.
So the shard's answer to a `PROBE` now gives the last commit and its age. If that is under 2 s, the command waits out the rest and asks again, and refuses if there has been another.
`server retire` still fences a server that nobody can stop, and a rebind can follow it. A quiet server may wake between that check and the fence, so the command asks once more afterwards, and says so if it did.

**Test.** `rebind-gives-up-a-busy-servers-writes`, which failed without the fix and passed three times with it. The message after the fence has no test of its own.

**Cost.** A rebind within 2 s of the server's last commit waits for the rest of that time.

**What is left.** A rebind still gives up all that its new data lacks, which is its purpose. That includes what an old server wrote behind a partition before it fell quiet, when its operator may have taken it for dead.
The shard keeps the commit's age only in memory, so a change of its owner during the command can hide a server that has not written since.

## A change of the shard's owner

A new owner now reports the last commit of its log, with an age that counts from its own start. So a rebind waits until one owner has seen no commit for 2 s, and starts again if the owner changes meanwhile.

**Test.** `VolumeShards.ANewOwnerDoesNotPassAServerOffAsQuiet`.

**Cost.** A rebind within 2 s of a start of the site, or of a failover, waits for the rest of that time.

## A copy after an accepted loss

The second attempt overlooked that the folder itself is evidence. The one that last served has every confirmed write, whatever the shard has lost, and only a copy can lack one.
So a pinned server now notes the inode number and birth time of its database in the file `served`, once its shard has logged a start. If they differ at a later start, it tells the shard that it is a copy.
The shard refuses a copy if it has had a loss accepted since it last heard from that server. `server replicate` is refused likewise, and a rebind accepts the copy.

**Test.** `test_an_accepted_loss_admits_only_the_folder_that_last_served`, and the script `accepted-loss-admits-an-old-copy`.

**Cost.** One small file, which is written at a server's first start and after each move. A folder that is moved across an accepted loss needs a rebind even if it is whole, since nothing can show that.

**What is left.** A snapshot of the server's disk, or a copy that overwrites the database in place, keeps both numbers. A folder that has not served under this release has no note, and nor has a server whose data is in PostgreSQL or Redis.

## An old server that is idle

A server that had written behind a partition and then fallen quiet passed for dead. But it asks its shard's owner for news every second, whether or not it has work. The owner now reports when it last heard from it,
and a rebind is refused if that time moves on. So the command no longer overlooks a server that could confirm a write at that moment.

**Test.** `VolumeShards.AnIdleServerIsHeardUntilItsMachineDies`, and the script `rebind-gives-up-an-idle-servers-writes`.

**Cost.** To rebind beside an old server that runs and cannot be stopped takes a `server retire` first.

**What is left.** A server that confirmed writes behind a partition and then died, froze or lost its shard too. It equals any dead server whose backup is older than its last write, which is the ordinary case for a rebind.
To refuse whenever the shard's position is past the new data's was not built for that reason: every such rebind would need one more command, and would then give up the same writes.
