# A moved temporary folder lost its socket

**How it showed.** A job made a listening socket in a folder from `mkdtemp`, and gave the folder its final name with `mv`. The `mv` succeeded, and connections were then refused. A plain `rename` gave `EXDEV`. Both worked in release 0.4.0.

**Found by.** A tester of the fixes after 0.4.0.

**Cause.** [An unreleased fix](a-renamed-temporary-stayed-private.md) refused to rename a folder that holds a named pipe or socket, since the host cannot have those. `mv` then copied the folder, and a copy of a socket has no listener.

**Fix.** Such a folder moves like any other. Its pipes and sockets keep their inodes, and become nested names below the host's folder.

**Test.** `Releases.AFolderKeepsItsPipesAndSocketsWhenItMoves`, and `moved-temporary-folder-loses-its-socket`.

**Cost.** None.

**Failed attempts.** None.
