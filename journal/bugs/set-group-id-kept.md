# A program's bytes came under a real set-group-ID bit

**How it showed.** On a file of mode 2755, a program ran `chmod g-x`, wrote, and ran `chmod g+x`. The host's file was set-group-ID root, with those bytes.

**Found by.** A tester of the store and the servers.

**Cause.** As on Linux, a write spared that bit if the group could not execute. But the program may change the mode of a file that it does not really own.

**Fix.** A write always takes the real bits. One that Linux would leave is only shown to callers.

**Test.** `Rights.ASetGroupIdBitThatAWriteLeavesIsOnlyShown`, which failed without the fix.

**Cost.** The host sees a sticky bit in its place. Without extended attributes the bit is lost.

**Failed attempts.** None.

**Second reader.** Wrote to files of modes 2644, 3644, 2755 and 4755 on a mount. The first two kept their bits as the program
saw them, the others lost them, and the host's file of 3644 had no set-group-ID bit.
