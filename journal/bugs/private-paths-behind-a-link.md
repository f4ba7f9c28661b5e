# A program moved a link, and read the site's own files

**How it showed.** With `~/.local` a link to another disk, a program renamed the link and read the node's folder by its
real path.

**Found by.** The review of release 0.1.0.

**Cause.** Each look at the host found the hidden files by the paths that the site was started with, and skipped those
that led nowhere.

**Fix.** The real paths are hidden too. A path that no longer leads anywhere keeps hiding the file that it last led to,
which is known by its device, inode and time of birth.

**Test.** `HostQuery.WhatIsHiddenStaysSoWhenTheWayToItIsMoved`, which failed without the real paths.

**Cost.** A site behind a link has twice as many paths to examine at each look; not measured.

**Second reader.** A program tried hard links, symbolic links, and moving the link and each folder above the site. It
read neither the key nor the node's log.
