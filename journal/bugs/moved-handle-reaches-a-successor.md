# After a move of the storage server, a handle reached the file that had taken its old name

**How it showed.** The host renamed a job's working folder, or its open file, and made a new one. After a later move of the server with `cp -a`, the job removed the new folder's input, or wrote into the new file.

**Found by.** A tester of the operator's tools.

**Cause.** An object kept every path at which it had been seen. In a copy no identity tells them apart, and the first one that looked right was taken.

**Fix.** The server checks its objects' paths, 64 each second and all at a clean stop. It drops those that lead elsewhere. An object that none leads to is not looked for in a copy.

**Test.** `MovedFolder.NoHandleReachesWhatHasTakenItsFilesOldName`, which failed without the fix. The finder's script passes in its three forms.

**Cost.** A server with open files wakes once a second, and syncs a folder when it drops a path; not measured. A rename that the server had no time to see, or that comes while it is down, still misleads a copy.

**Failed attempts.** None.

**Second reader.** A tester ran the finder's script again, and it passed. Programs that had rotated an open log or renamed their working folder kept their own files through moves, after a stop and after a kill.
A rename by the host on a full disk did not stop the server.
