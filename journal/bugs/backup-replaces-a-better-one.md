# A site that had lost work erased the backup that had it

**How it showed.** A site was put back from an old copy and worked on for a night, or a ledger was rebound to older data. The next backup gave 0, and
replaced the only copy of the lost transfers.

**Found by.** Outside testers of the known bugs and of the operator's commands.

**Cause.** The guard compared the logs' eras and lengths, and the servers' names but not their volumes.

**Fix.** Each backup logs a receipt in a volume shard after its cut, and the next one into that folder demands it. Every volume that the last backup
covers must still be bound.

**Test.** `test_a_site_that_went_back_is_refused_however_long_its_logs_have_grown` and `test_the_backup_of_data_that_was_given_up_is_left_alone`.

**Cost.** One commit for each backup, and about 50 bytes for good in a shard's log for each folder. Timed backups need another folder after a rebind
or retirement of a replicated server. A backup by 0.3.0 has no receipt, so the first after it is checked only as before.

**Failed attempts.** Two designs were dropped unbuilt. The last backup's final entry cannot be looked up, since logs are trimmed. A mark in etcd would
make backups need etcd, and be lost with it.
