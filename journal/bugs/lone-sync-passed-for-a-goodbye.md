# A lone Sync was taken for a goodbye

**How it showed.** A child sent a slow `INSERT` in libpq's pipeline mode under a file lock, and its Sync in a second write. It was killed, a rival took the lock and the same invoice number, and the `INSERT` then committed. A crash of the node and the proxy led there too.

**Found by.** A tester of the clients and connectors.

**Cause.** Any five unsent bytes counted as PostgreSQL's Terminate, which needs no answer. Sync and CopyDone have five too.

**Fix.** `Conversation::has_unsent_request` compares the bytes, and also counts those that a cork holds back.

**Test.** The case `lone_sync` of `test_a_request_that_a_killed_child_left_under_a_file_lock_never_commits`, `killed-childs-pipeline-commits-after-its-lock` and `lone-sync-commits-after-its-lock`.

**Cost.** None.

**Failed attempts.** None.
