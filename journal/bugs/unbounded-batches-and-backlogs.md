# A batch of the log, and a trunk's backlog, had no bound

Both were found by reading.

**A batch of 2 GiB would have aborted the node.** A rotten file had all logs written afresh in one batch, and so did taking back logs that had been set aside. A frame's length has 31 bits.
Whole logs now enter a batch only up to 1 GiB, and the rest follow in later batches. A log cannot be written afresh in parts, since a change replaces all entries after its first. So a single log of over 1 GiB keeps its files until it is trimmed, and is not taken back.
New entries are bounded by flow control and not by the batch. `LargeLogs` tests this with a small limit.

**Replies piled up for a frozen node.** A link is closed at 512 MiB, but a trunk's streams keep their backlogs themselves, and calls that a server has already taken go on adding to them.
At 256 MiB for a trunk, the stream with the longest backlog now ends, and its caller sends its calls again. `TheLongestBacklogEndsItsStreamBeforeItGrowsWithoutBound` tests it.
