# A root was refused as a snapshot after saved files were copied into it

**How it showed.** After `cp -a saved/. root/`, a server whose root is on another disk would not start.

**Found by.** A reading of the like fault of disks below the root.

**Cause.** The copier put back an earlier value of the root's marker.

**Fix.** The count is also in the name of an attribute, to which a copier can only add. A marker that is behind it is no evidence.

**Test.** `ClonedDisk.ARootThatGetsSavedFilesBackIsNoSnapshot`.

**Cost.** Two more system calls for each change in such a root.

**Failed attempts.** None.
