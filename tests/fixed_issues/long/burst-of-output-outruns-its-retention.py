#!/usr/bin/python3
"""With `--keep-output`, the oldest bytes are dropped instead of writes failing, and up to 1.5 times
the limit is kept. So a program with `--keep-output 4MiB --disk 16MiB` never gets EDQUOT. This one
prints 64 MB as fast as it can. No part is killed. CONTROL=1 prints the same at 10 MB a second."""


from process_case import CONTROL, C_HEAD, build, give_up, perdure, small_site, verdict

program = build(
    C_HEAD
    + r"""
int main(int count, char **words) {
  static char lines[100000]; memset(lines, '\n', sizeof lines);
  for (int n = 0; n < 640; n++, usleep(atoi(words[1]))) if (write(1, lines, sizeof lines) < 0) return errno == EDQUOT ? 9 : 1;
}""",
    "-w",
)
small_site()
done = perdure(
    "run",
    "--name",
    "case",
    "--keep-output",
    "4MiB",
    "--disk",
    "16MiB",
    "--",
    *program,
    10000 if CONTROL else 0,
    check=False,
)
if done.returncode not in (0, 9):
    give_up(f"status {done.returncode}: {done.stderr}")
verdict(
    done.returncode == 0,
    "every write succeeded"
    if done.returncode == 0
    else f"a write gave EDQUOT: {done.stderr.strip()[-200:]}",
)
