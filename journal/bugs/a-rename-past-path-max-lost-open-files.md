# A rename past `PATH_MAX` made open files stale

**How it showed.** A folder was moved so deep that an open file's path was longer than `PATH_MAX`. A pinned server then gave `ESTALE` for that file.

**Found by.** It was a known issue of release 0.4.0.

**Cause.** The server finds an open file again by its path, and refused such depths only for the renamed entry itself.

**Fix.** A rename that would put an open file there gives `ENAMETOOLONG`, and changes nothing.

**Test.** `Storage.AFolderDoesNotMoveWhereItsOpenFileWouldBeLost`.

**Cost.** Linux allows that rename.

**Failed attempts.** None.

**Still open.** A program on the host can still make such a rename.
