# A rebind gave a ledger up for a queue's data

**How it showed.** A queue's back-up was put in the ledger's folder. The rebind gave 0 and retired the ledger's volume, and the ledger then never started.

**Found by.** An outside tester of the operator's commands.

**Cause.** Only a server's start compared the kinds.

**Fix.** The rebind does so before it changes anything, for each server in site.toml.

**Test.** `test_another_kinds_data_is_refused`. The tester's script failed before, and passes.

**Cost.** The database is opened once more.

**Failed attempts.** None. The data of another server of the same kind is still taken, as the docs offer.
