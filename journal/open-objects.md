# An open thing is its object

**Problem.** The working folder, `O_PATH` descriptors and `/proc/self/fd` were remembered paths, corrected only for the
process's own renames. Another process archived a worker's folder and made a new one of that name, and the worker read,
wrote and deleted in the new one. A `rename` between two open folders, and any `..`, went by the old paths too.

**Options.** Only the third was built.

1. *Ask the server for the present path before each use.* It doubles the calls, and leaves a window between the two.
2. *Have the server tell holders of renames.* It cannot know of those by the host's programs, and a notice can be late.
3. *Start each path from a handle.* A call has one handle, so a path may also start with an object's number, which the
   server accepts only from a process that holds that object. That covers two folders in one call, and reopening a file
   with more rights than its handle has. An older server refuses such a path, where it would have ignored an extra number
   and acted on the wrong file.

**What is left.** `..` asks where the folder is and then goes by that path, so a rename of an ancestor between those two
calls can still mislead it. A `chdir` on a mount costs a commit. The host has no handles, since a process changes hosts:
its folders are checked by inode and birth time, and found again only within their parent.
