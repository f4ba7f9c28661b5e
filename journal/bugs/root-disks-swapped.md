# A storage server served another's disk

**How it showed.** Two `[roots]` disks came up at each other's mount points. Each server answered with the other's files, a `storage put`
overwrote a confirmed one, and an open file gave `ESTALE`.

**Found by.** A tester of the store and the servers, who tried to break [the fix for an unmounted root](root-not-mounted.md).

**Cause.** Any folder with files in it passed for a copy of the root.

**Fix.** Another folder is refused if it has a file that was written there before this server last started or changed a file. A copy's
files are later than that, or have times from before their birth.

**Test.** `Root.ThatHasAPastOfItsOwnIsRefused`, which failed without the fix.

**Cost.** A start on a new root looks at up to 10,000 entries. A copy that was made without times, or updated in place, while the server
still ran needs another path in `[roots]`. A foreign disk still passes if all those entries are copies or later, or if its file system records no births.

**Failed attempts.** That rule alone missed two ext4 disks that were made in the same second, whose tops have one identity. The record now
has the file system's ID too, which `Root.ThatIsADiskWhichWasMadeInTheSameSecondIsRefusedToo` shows. It also refused a copy that was made in two
passes, so the rule now goes by the time of change (`Root.MayBeCopiedInTwoPasses`).

**Second reader.** Put copies in the root's place. Those made after the stop by `cp -a`, `cp -r` and `tar` were served. Three
complete ones were refused that had been served before the fix: two passes of `cp -a`, `cp -al`, and a new folder into which
the files were moved. The message offered only a rebind. Swapped no disks. Another ran the cases of the swap and of the two passes
again once the latter was mended, and both passed.
