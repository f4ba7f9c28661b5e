# A queue whose messages Redis had evicted was called empty

**How it showed.** A shared Redis was set to evict for a moment, and dropped the hash with five confirmed messages. The server restarted, said "0 waiting", and the site was called healthy.

**Found by.** A tester of the servers.

**Cause.** Redis has no empty hashes, so a missing one was taken for an empty one. The lineage is in other keys.

**Fix.** The commit script keeps a field in `kit` for each hash that exists, and refuses to run if one of its keys has that field and is gone. A start's commit names every hash. A queue whose IDs are first
read later is checked then. The server exits, and names the key.

**Test.** `Redis.AnEvictedHashIsNeverTakenForAnEmptyOne` and `NorIsOneThatGoesUnderARunningServer`, which failed without the fix.

**Cost.** Two more commands inside the script for each key; not measured. Data of release 0.1.0 is guarded from its first start on. To accept such a loss, an operator deletes all the server's keys.

**Failed attempts.** Dropped on paper: serving the rest after a rebind. Without `queues` one queue would get another's messages, and without `counters` new ones would overwrite old ones.

**Second reader.** Upgraded 300 queues of release 0.1.0, half of them empty, and went through a kill of Redis, a crash of the site, a rewrite and a rebind, with no false refusal.
A deleted hash stopped the server and was named, and the advised steps brought it back.
