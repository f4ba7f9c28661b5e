# The lab's judge took files from whoever overheard a member

**How it showed.** By reading.

**Found by.** The review of the known issues.

**Cause.** Each report carried the same hash of the key, in the clear.

**Fix.** The judge opens a connection with a challenge, and each report has an HMAC over itself and the proof before it.

**Test.** `Seal.AReportCountsOnlyOnceAndShowsNoTerms`.

**Cost.** Both ends hash the record. It is not encrypted, and receipts have no proof.

**Failed attempts.** None.
