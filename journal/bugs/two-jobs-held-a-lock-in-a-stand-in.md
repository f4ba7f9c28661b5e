# Two jobs held one lock in a folder of `/tmp`

**How it showed.** A tool made `/tmp/planner-HASH` with mode 0700 and took a `flock` in it. Two jobs both got the lock, and one update was lost.

**Found by.** A tester of release 0.4.0.

**Cause.** The name passed for a temporary one. The second job got `EEXIST` and a private stand-in, so each locked a file of its own.

**Fix.** A lock on a file in a stand-in gives `ENOLCK`, with a report. SQLite's locks are spared, since the database that they guard is as private as they are.

**Test.** `test_only_sqlite_may_lock_in_a_folder_whose_name_is_anothers`, and `two-jobs-hold-a-lock-in-a-hashed-folder`.

**Cost.** The second job fails, where on Linux it would wait.

**Failed attempts.** Two were dropped unbuilt. Refusing names such as `.lock` in a stand-in would stop `pytest`, for which stand-ins exist. Waiting for the reservation to end would not do either: the first folder then moves to the host, where a third job can lock it.

**Still open.** A lock that is only a file's or folder's existence inside a stand-in still excludes nobody.
