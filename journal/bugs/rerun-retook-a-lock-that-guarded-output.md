# A rerun took a lock again that had guarded work done through the output

**How it showed.** A program locked a row and printed an order for another program. The proxy crashed, which freed the lock for a rival, and the transaction then committed with no error.

**Found by.** It was a known limit of release 0.4.0.

**Cause.** The count of [outside uses](../safe-reruns.md#locks) left out the process's streams.

**Fix.** It includes the bytes written to standard output, standard error and journals. Input needs no count: whoever supplies it can learn that the lock is held only from one of the uses that count.

**Test.** `test_a_lock_is_not_taken_again_if_it_may_have_guarded_something_outside`. Its predecessor and `foreign-key-fails-a-rerun` printed a line under the lock to say that they were ready. They now show that in PostgreSQL.

**Cost.** A transaction that holds a lock and has printed gets 40001 at a crash. That includes most `psql` scripts that update rows inside `BEGIN`. Old logs replay under the quirk `output_unknown_to_proxies`.

**Failed attempts.** None was built. Rerunning such a transaction when nobody else has committed would miss a rival that rolled back.
