# A refused key told of another's payment

**How it showed.** A program that could pay from one account used a key that was taken. The error gave the first payment's accounts and amount.

**Found by.** An outside tester of the rights.

**Cause.** The ledger knows nothing of grants, and put the entry in its message.

**Fix.** A program is told only the entry's number, unless that is from the account which it pays from. A command is told all.

**Test.** `test_a_key_that_is_taken_tells_nothing_of_another_accounts_payment`. It fails on release 0.3.0.

**Cost.** None. Two documented rules stay, since programs rely on them: a key is shared by its whole ledger, and a transfer's result has the payee's balance.

**Failed attempts.** None.
