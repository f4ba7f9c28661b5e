# A lost block barred backups and rebinds

**How it showed.** One block was damaged in every copy, and the server served the rest. `perdure backup` and `server rebind` then failed.

**Found by.** An outside tester of replicated servers.

**Cause.** The list of lost blocks stayed behind, so the checks of the new copy took the loss for fresh damage.

**Fix.** `copy-losses` goes with the data: in a backup's manifest, in the folder that `server back-up` makes, and through a conversion.

**Test.** `test_a_back_up_mends_what_it_can_and_a_lost_block_bars_no_rebind_or_backup`.

**Cost.** None.

**Failed attempts.** None.
