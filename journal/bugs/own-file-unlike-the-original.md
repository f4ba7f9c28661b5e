# A program's own file had no time, and a script lost the name of its link

**How it showed.** After an edit of `./plan.py`, Python ran its old compiled code, and `make` kept old results. `xzfgrep`, a link to `xzgrep`,
matched a regular expression. All gave status 0.

**Found by.** A tester of the clients.

**Cause.** The Spec had only the executable's content and its path without links.

**Fix.** `Circumstances` in the Spec has the file's time and mode, and the link by which a script was named. That link is in the image's tree on any node, and
is what the interpreter gets. Two runs or upgrades that differ only there are still the same.

**Test.** `tests/e2e/test_programs_own_file.py`.

**Cost.** The program cannot remove or replace that link, as with its own file. A process that release 0.1.0 began has no such link.

**Failed attempts.** None.

**Second reader.** A tester found that `run LINK/../plan` started another program than Linux does, since the dots were dropped before the link was followed. That is mended for
the program, `PATH`, `--bundle`, `--dir` and a personal site's `--workdir` (`test_dots_after_a_link_lead_where_they_do_on_linux`).
A tester of the files ran scripts of six modes, and by links in `PATH`, `/tmp`, a bundle, a mount and a closed folder. A linked script that release 0.1.0 had begun carried on through crashes.
One small difference is left: where no bundle has the link, its folder's listing calls it a regular file, so `find -type l` misses it.
