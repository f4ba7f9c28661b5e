# One far write stopped a replicated server for good

**How it showed.** A byte at 5 TiB was confirmed on disks whose files end at 2 TiB, and no copy could apply it. Under `ulimit -f` the nodes died of `SIGXFSZ`.

**Found by.** An outside tester of the files.

**Cause.** An object was one file, and only Perdure's own limit of 8 TiB was checked.

**Fix.** An object is kept in files of 1 GiB, and a longer file of 0.3.0 is used as it is. A refusal would not have brought back a site with such a record in its log. `SIGXFSZ` is ignored.

**Test.** `CopiesDisks.AnObjectMayBeLargerThanAnyFile` and `ALongFileOfFormat1IsReadChangedAndSeeded`.

**Cost.** Format 2 of copies and of objects. Two more system calls to remove or truncate a large file, and one for each access past 1 GiB.

**Failed attempts.** None.
