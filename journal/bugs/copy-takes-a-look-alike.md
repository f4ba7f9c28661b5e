# After a move, a job wrote to the file or folder that had taken the name of its own

**How it showed.** While the server was stopped, the host replaced a job's mounted folder, or its open file by one with the same size, time and ends. After a move with `cp -a`, the job overwrote the new one.

**Found by.** An outside tester of the known issues.

**Cause.** A copy knew a folder only by its path, and a file by samples. Each move also changed the generation of every attach, which turned off [the mount's own check](mount-becomes-another-folder.md).

**Fix.** The first attach of a folder gives it a random tag in an attribute, which a copy must have. A seal on the root shows whether the copier kept attributes, and if so the generation stays (`shared/folder_tags.h`).
A clean stop hashes the open files whole. A crash gives no notice, so another thread also hashes each one that has been at rest for half a second (`shared/file_hashes.h`).

**Test.** `MovedFolderOfThisVersion.AMountNeverReachesAFolderThatTookItsName` and `AHandleNeverReachesAFileThatDiffersOnlyInItsMiddle`.

**Cost.** One sync at a folder's first attach. A clean stop reads up to 256 MiB, and that thread takes up to 2% of a core. Callers see the root's time of modification as its time of change.
The old guesses remain for a file that was opened or written just before a crash, or is past that limit, and for a folder that is only open, lies on another disk, or is copied without attributes.

**Failed attempts.** Rejected: a tag on every open file and folder. Setting one changes the time of change, which `tar`, `git` and the checks of mappings take for a write.
The tag was first the attribute's value. An outside tester of pinned storage found that `cp -a yesterday/. today/` overwrote it, so the mount of `today` was stale after the next move.
It is now in the attribute's name, and a folder may have several (`MovedFolderOfThisVersion.AMountOutlastsACopyOfAnotherMountedFolderIntoIt`). Reading the tags again at a clean stop would not have covered a crash.
