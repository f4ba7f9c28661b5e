# A rerun loaded a later file

**How it showed.** A transaction loaded two batches with `COPY FROM 'file'`, and the file was replaced between them. After a crash of the proxy it committed the second batch twice.

**Found by.** An outside tester of the proxy.

**Cause.** Only a write of a file counted as outside the database, and both runs answered `COPY 100`.

**Fix.** `COPY FROM` a file, `pg_read_*`, `pg_ls_dir`, `pg_stat_file` and `lo_import` forbid the rerun, as does dynamic SQL under `pg_read_server_files`.

**Test.** `ProxyRedo.AServersFileIsNotReadAgain`.

**Cost.** Such a transaction gets 40001 after any crash.

**Failed attempts.** None.
