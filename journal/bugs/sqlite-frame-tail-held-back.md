# The end of an SQLite frame was held back after its commit

**How it showed.** From reading `SqliteLogFile`. With `psow=0` in WAL mode, a second connection got "disk I/O error" for a row that had been committed. No release has this.

**Cause.** Any write of 24 bytes where the last had ended was taken for a frame's header, and held until its page came. Without powersafe overwrite, SQLite syncs at a sector's end, and then writes the rest of that page.
That rest may be 24 bytes, and nothing follows it. A journal's checksum could likewise be taken for a page's number, once something had sent the record's earlier pieces.

**Fix.** A piece is held only where a whole record, or a header of the log, has just ended.

**Test.** `SqliteWal.AFrameThatIsSplitAroundASyncIsWrittenWhole`, which failed before.
