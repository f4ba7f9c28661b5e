# A shared blob was packed in two ways

**How it showed.** One blob ID stood for LZ4 bytes in a small checkpoint, and Zstandard bytes in a large one. Replicas could so differ, and a node keeps
a blob's header by its ID. No restore was seen to fail.

**Found by.** Reading, before the release.

**Cause.** The compressor depends on the size of the whole checkpoint. A blob that is named by its content leaves out pages of zeros, so it can be small.

**Fix.** Such a blob's compressor depends only on its own bytes.

**Test.** `Packing.ABlobThatIsNamedByItsContentHasTheSameBytesInEveryCheckpoint`, which failed before.
