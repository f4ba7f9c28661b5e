# A lost block stayed listed after it was written again

**How it showed.** By reading. Later rot there in one copy would have given `EIO`, though the others had the block.

**Found by.** An outside tester of replicated servers.

**Cause.** Only the daily check took blocks off `copy-losses`.

**Fix.** An edit that covers a block whole does so too.

**Test.** `CopiesDisks.ALostBlockThatIsWrittenWholeIsLostNoMore`.

**Cost.** None.

**Failed attempts.** None.
