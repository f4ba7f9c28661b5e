# A folder could not be deeper than PATH_MAX

**How it showed.** A program that went down 45 folders of 100 letters by relative steps got `ENAMETOOLONG`, as Go's `TestRemoveAllLongPath` does. Linux limits only the path that one call is given.

**Cause.** The process and both kinds of storage server keep whole paths, and held them to `PATH_MAX`. A pinned server also asks `/proc/self/fd` where a folder is, which Linux refuses past that length.

**Fix.** Whole paths may have 16,383 bytes. A pinned server finds a deeper folder's path by listing its parents, as `getcwd` does. A file has no parent to ask, so there such a path can only be a folder's.
Leftovers used to skip a folder past `PATH_MAX`, and now keep it.

**Test.** `tests/e2e/test_deep_folders.py`.
