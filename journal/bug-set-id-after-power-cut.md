# A set-ID bit came back over a program's bytes

**How it showed.** In 0.1.0 a program could overwrite a set-user-ID file of root's on a mount, and the bit stayed. Once the server dropped the bit before
each write, a power cut still brought it back, and the redo then wrote the program's bytes under it.

**Cause.** The change of mode was not synced, and Linux leaves the bits alone when root writes.

**Fix.** The file is synced after it loses a real bit, before the write commits.

**Test.** `OwnDisk.NeverHasACallersBytesUnderARealSetIdBit`.

**Cost.** One sync at the first write to such a file.
