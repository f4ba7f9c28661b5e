# Dropped pages of a private mapping kept their old bytes

**How it showed.** A program mapped a temporary file with `MAP_PRIVATE`, wrote to the file, and called `madvise(MADV_DONTNEED)`. The mapping still had the old bytes, where Linux shows the new ones.

**Found by.** A tester who compared programs with Linux.

**Cause.** Such a mapping is a copy that had forgotten its file, so the call did nothing.

**Fix.** A private mapping of one of the process's own files keeps that file (`kernel/memory/copy_sources.h`), and the call fills the pages from it again. That works for writable mappings too, for which the call used to be refused.

**Test.** The script `dropped-pages-of-a-private-mapping-stay-stale`.

**Cost.** A removed temporary file now lasts for as long as it is mapped, as on Linux, so it stays in checkpoints beside its copy.

**Failed attempts.** None.

**What stays.** Executable pages keep their bytes, since those may have been patched. A mapping of a mounted file is a snapshot by design.
