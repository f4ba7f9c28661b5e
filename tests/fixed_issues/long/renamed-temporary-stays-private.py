#!/usr/bin/python3
"""On a personal site, a private temporary file that is renamed to a name of the host's reaches the
host once it is closed, however it is closed. A shell job runs a tool that writes /tmp/report.csv by
mkstemp and rename, and exits with the file still open. The job then updates it in the usual way,
with mktemp and mv, and waits. Right: the host reads each version once the job has announced it.
WAY=redirect closes it by ending a shell's redirection. WAY=folder renames a folder from mktemp -d,
in which the shell is working, and then leaves it. The control calls close."""

import os

from known_case import (
    CONTROL,
    C_HEAD,
    SH_HEAD,
    TMP,
    build,
    need,
    personal,
    read,
    until,
    verdict,
    write,
)

(tool,) = build(
    C_HEAD
    + r"""
int main(int count, char** words) {
  char name[] = "/tmp/draftXXXXXX"; int fd = mkstemp(name);
  if (write(fd, "one\n", 4) != 4 || fsync(fd) || rename(name, words[1])) return 1;
  return count > 2 && close(fd);
}"""
)
WAY = os.environ.get("WAY")
REPORT = "/tmp/out/report.csv" if WAY == "folder" else "/tmp/report.csv"
first = f"{tool} {REPORT} {'close' * CONTROL}"
if WAY == "redirect" and not CONTROL:
    first = 'draft=$(mktemp); { echo one; mv "$draft" /tmp/report.csv; } > "$draft"'
if WAY == "folder":
    first = f'here=$PWD; draft=$(mktemp -d); cd "$draft"; echo one > report.csv; {"cd $here;" * CONTROL} mv "$draft" /tmp/out; cd "$here"'
job = personal(
    "run",
    "--name",
    "job",
    "--",
    "bash",
    "-ec",
    SH_HEAD
    + f"""{first}; hold; rm go
draft=$(mktemp); echo two > "$draft"; mv "$draft" {REPORT}; hold""",
)
seen = []
for _ in range(2):
    while (line := job.stdout.readline()) != "ready\n":
        need(line, "the job has ended")
    until(lambda: os.path.exists(REPORT), 3)
    seen.append(read(REPORT).strip() if os.path.exists(REPORT) else "no such file")
    write(TMP + "/work/go", "")
need(job.wait() == 0, job.stdout.read())
verdict(seen == ["one", "two"], f"after each announcement the host read: {seen}")
