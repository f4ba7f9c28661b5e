# A rebind replaced a replicated server by an empty database

**How it showed.** The server's folder had a `server.db` of 0 bytes, as `sqlite3` or a copy to a full disk leaves one. `server rebind` gave 0, retired the sound copies, and served nothing.

**Found by.** A tester of release 0.4.0.

**Cause.** Any `server.db` counted as the data that the operator had put there, and a database with no identity was given one.

**Fix.** A rebind of a replicated server refuses a database that has no identity, before it changes anything.

**Test.** `test_an_empty_database_does_not_replace_the_copies`, and the script `failed-lookup-rebinds-to-nothing` with `HOW=empty`.

**Cost.** None.

**Failed attempts.** None was built. To ignore the file and fetch the nodes' copy would give 0 to an operator whose backup had failed to arrive.
