# A copy of a storage server that lacked `files/` was served as empty

**How it showed.** A move was cut short after the top-level files. `up` succeeded, a confirmed file was missing, and the whole original was then refused as an old copy.

**Found by.** A tester of the operator's tools.

**Cause.** A start made the missing folder, and in a copy an empty one passes.

**Fix.** A server that has served `files/` refuses to start if it had to make that folder, and removes it again.

**Test.** `Root.ThatACopyOfTheServerLacksIsRefusedUntilItIsCopiedToo`, which failed without the fix. The finder's script passes.

**Cost.** None. A copy that has only a part of `files/` has [an entry of its own](half-copied-storage-is-served.md).

**Failed attempts.** None.

**Second reader.** A tester saw such a copy refused twice in a row, and start once `files/` was there. `server rebind` accepted its loss, and a copy whose `files/` was empty started.
