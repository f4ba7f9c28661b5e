# A server keeps the records of handles that were closed just before a crash

**Open.** A process closed 50 files and had a checkpoint, and its node was killed. The server still had the records of all 50 handles 27 s later. With no crash
they went. They go when the process ends, and no answer is wrong. `tests/known_issues/closed-handles-keep-records.sh` shows it.

**Found by.** The review of release 0.1.0.

**Cause.** A node tells a server up to 5 s after a close that it may forget the handle. The next life tells it again only of the closes that it replays, and none from before its checkpoint.

**Not done.** No fix was tried. An image could list the closes that the server has yet to confirm, which changes its format.
