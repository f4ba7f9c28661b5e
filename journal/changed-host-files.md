# Telling of host files that changed during an outage

**Problem.** A Python program imported `core`, the site went down, the package was upgraded, and the resumed program imported `rates`.
It charged 1 cent where either version charges 1,200. A reboot would have restarted an ordinary program, but a durable one is never
restarted, and nothing said that it now mixed two versions.

**Options.**

| | Why not, or why |
|---|---|
| Pin the whole package when its first file is opened | The runtime cannot know where a package ends. `--bundle` does this when the user says so |
| Park the process | Any update of libc would stop a whole site, though nearly all such programs are fine |
| Compare the checkpoint's pinned files | Python closes a module once it has read it, so the next checkpoint drops it. They have no paths either |
| Keep a list of the files read, and compare at each resume | Chosen |

**The list** (`process/pins/loaded_files.h`) is built from the logged answers of host queries, outside the kernel. So it changes nothing that
a program sees or that is logged, and a log of an older release gives it too. An entry takes about 30 bytes and its path in each checkpoint.

- It keeps the path that the program asked for. The resolved path would miss an upgrade that turns a link such as `current`.
- With cached bytecode Python never opens the source, and an upgrade may leave the stale `.pyc`. So a `stat` of a `.py` file counts as loading it.
- Inode and times only spare the comparison. The bytes decide, since after a failover every inode differs.
- `/etc/ld.so.cache` changes with any library, and `/etc/hosts` with the machine. They would put a report on every process, so they are left out.

**The check** (`host_file_check.h`) is not on a resume's path. Processes that resume together share one job, which looks at each path once, and
jobs are 20 ms apart. So a restart gives it a part of one thread at most. Its cost in a restart was not measured.

**Left open.** Code on a mount was [checked only later](bugs/mounted-code-changes-unreported.md). Bytecode that each machine has
compiled for itself may differ though its source does not, and is then reported after a failover.

**Tests.** `LoadedFilesTest`, and `test_modules_that_were_upgraded_in_an_outage_are_reported`, which failed without the change.

A second reader found no way for the check to change what a program sees: it logs nothing, and only makes a report.
