# Small mappings filled a node's memory

**How it showed.** A program with 100 MiB mapped 2 MiB of each of eight sparse files of 8 TiB. Its node grew by 1 GiB.

**Found by.** An outside tester of the files.

**Cause.** The node kept a byte of state for each 64 KiB of the whole file.

**Fix.** It keeps state only for pieces that are in use. Its files may take at most 96 TiB of its addresses.

**Test.** `LazyFiles.AHugeOneCostsOnlyWhatIsRead`.

**Cost.** A look-up in a tree at each missing piece. It was not timed.

**Failed attempts.** None.
