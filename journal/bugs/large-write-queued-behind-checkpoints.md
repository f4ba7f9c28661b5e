# A server's large write queued behind checkpoints

**Found by** a reading of the code, after [a server's backlog had gone as blobs](backlog-went-as-blobs.md).

**How it showed.** On a crowded site, a write of over 128 KiB could take seconds, and so could the calls of its shard's other servers. No run shows that the causes below were the reason.

**Cause.** Such a write travels as an urgent blob. But it shared a link with small checkpoints, and waited there behind up to 16 MiB of them. If the peer had a backlog and refused pushes, it was fetched with the lowest priority.
And its put could end on the word of a member that was far behind in the log. The record then held up the whole shard until another member had the blob.

**Fix.** An urgent blob passes all that has not begun on its link, and is pressed if it must be fetched. No put leaves behind a member that the log depends on, so only that server waits.

**Test.** `BlobSenders.LetUrgentBlobsPassTheOthersOnTheirLinkThatHaveNotBegun` and `LeftBehind.IsNoStandInForAnotherMemberThatTurnsSlow`.

**What is left.** The blob still waits for the batch that a disk is writing, and for a pause of up to a second that is left to the log.
