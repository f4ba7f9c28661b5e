# One flipped bit in a database's header stopped its server

**How it showed.** Each of the 800 bits in the header of a stopped ledger's `server.db` was flipped in turn, and 111 made it fail to open or be called damaged. For 32 of them the message
blamed the write-ahead log, and most of those advised moving it away, which after a crash would lose commits.

**Found by.** A second reader of [the seals](rot-in-a-servers-pages.md).

**Cause.** The count of commits was read from the header with no check. A flip could clear the byte that says that pages have seals. And the seal leaves out the fields that a backup rewrites,
of which the format versions and two counters matter to SQLite.

**Fix.** A read of the header is mended from its whole page, as far as that passes. A cleared count of reserved bytes is restored if the seal then passes. A format version that is none is
taken from its twin, and the second counter from the first.

**Test.** `PageRot.SoIsOneInTheFilesHeader`, which failed without the fix.

**Cost.** One more read of 1 KiB as a database is opened.

**Failed attempts.** None.

**Second reader.** Flipped three bits, one at a time, in each of 32 bytes of a ledger's header, after a clean stop and after `kill -9`, with a transfer before each. All 192 starts gave the right balance.
