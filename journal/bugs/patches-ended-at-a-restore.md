# A restored process stored no more patches

**How it showed.** A build that logged each checkpoint's pages showed ten patched pages in each before a restart of the site, and none for the rest of the run. No answer was wrong, and no measurement of bytes had been made after a restore.

**Cause.** A restore did not add its patches to the count of live lines. The first one that was replaced took the unsigned count below zero, and the store then took itself to be at its limit for the rest of that life.
Each written page was stored whole. Release 0.3.1 has the fault too.

**Fix.** A restore counts its patches, and an invariant guards the subtraction. A page that had a patch is also followed again from its next whole copy, without a new trial.

**Test.** `Patches.GoOnAfterARestore`, whose checkpoints had 2,048,000 bytes before, and now have under 136,000.
In two labs side by side, the reference load's checkpoints were 8% smaller from 20 to 45 s after a restart.
