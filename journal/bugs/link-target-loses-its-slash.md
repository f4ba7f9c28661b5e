# A link whose target ended in a slash led to a plain file

**How it showed.** After `ln -s file/ old; ln -s new/ fresh` on a mount, `cat old` printed the file, and `echo >fresh` made a file named `new`. Linux refuses both. Release 0.1.0 does not.

**Found by.** A tester of the clients.

**Cause.** A target was split into names, which dropped its end. Only the path as given could ask for a folder.

**Fix.** The last link of a path can ask for one too, in the image's walk and in the node's look-up of host files.

**Test.** `ALinkWhoseTargetEndsInASlashLeadsOnlyToAFolder` of `Mount` and of `HostQuery`, which failed without the fix. The finder's script passes.

**Cost.** None.

**A second fix.** A host's link into a mount still lost its slash, since the node's answer left it out. The test is `ALinkIntoAMountKeepsItsFinalSlash`.

**Failed attempts.** None.

**Second reader.** None yet.
