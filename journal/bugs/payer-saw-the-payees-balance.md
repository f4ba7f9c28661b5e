# A payer saw its payee's balance

**How it showed.** A program with only `payee=` for an account was refused its balance, and read it from the result of a transfer.

**Found by.** An outside tester of rights. It was a documented limit.

**Cause.** A node checked requests against the grants, and passed replies on whole.

**Fix.** It puts -1 in that balance's place before it logs the reply. Old logs replay as they were.

**Test.** `test_partial_grants_hold_after_a_failover_and_in_a_restored_site`.

**Cost.** A program that used that balance needs `account=`. So does an outside tester's load script, `rotation-under-load.py`, which asserts the balance that it should not see.
Transfers under a partial grant are decoded once more.

**Failed attempts.** None.
