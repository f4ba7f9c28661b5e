# A set-ID bit came back over a program's bytes

**How it showed.** In 0.1.0 a program could overwrite a set-user-ID file of root's on a mount, and the bit stayed. Once the server dropped the bit before
each write, a power cut still brought it back, and the redo then wrote the program's bytes under it.

**Found by.** The review of release 0.1.0, for the plain write. The history does not say who saw the bit return.

**Cause.** The change of mode was not synced, and Linux leaves the bits alone when root writes.

**Fix.** The file is synced after it loses a real bit, before the write commits.

**Test.** `OwnDisk.NeverHasACallersBytesUnderARealSetIdBit`.

**Cost.** One sync at the first write to such a file.

**Second reader.** Tried no power cut. A truncation and `fallocate` dropped the set-user-ID bit. But `chmod g-x`, a write and
`chmod g+x` left the program's bytes under a real set-group-ID bit of root's.
