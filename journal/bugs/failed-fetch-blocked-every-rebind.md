# One failed rename blocked every later rebind

**How it showed.** A rebind failed while it moved the fetched copy into the server's folder. Every repeat then failed with "File exists".

**Found by.** A tester of release 0.4.0.

**Cause.** The command removed what it had fetched only if the move had finished, but it cleared its intent either way, so the repeat did not tidy up.

**Fix.** It removes the fetched files after any failure, unless the failure is that the folder already had such a file.

**Test.** `test_a_repeat_finishes_a_rebind_that_failed_to_move_its_copy`, and the script `failed-fetch-blocks-every-rebind`.

**Cost.** None.

**Failed attempts.** None.
