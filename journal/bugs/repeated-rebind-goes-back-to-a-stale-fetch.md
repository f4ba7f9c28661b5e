# A repeated rebind went back to what it had fetched long before

**How it showed.** A rebind was killed after its fetch. The server was then started from another machine's folder, and confirmed a transfer. Back on the
first folder, `up` said to repeat the rebind. That gave 0, and the transfer was gone.

**Found by.** A developer, from a lead of an outside tester of the operator's commands.

**Cause.** The intent stops a start only on its own machine, and the repeat took the folder's data for what the operator wanted to go on from.

**Fix.** The intent records the volume that it is to replace, and its last record. If the server has been rebound or has served since, the repeat moves the
folder's data to `NAME.pinned`, drops the intent, and fails. The server can then be started as it is, or rebound afresh. The data is kept because it may be a
backup that the operator put there.

**Test.** `test_its_data_does_not_replace_what_was_confirmed_since`. `test_a_repeat_goes_on_from_the_backup_that_was_put_there` guards the other side.

**Cost.** One more request to the shard, and two more fields in the intent.
