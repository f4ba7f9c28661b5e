#!/usr/bin/python3
"""SIGCONT discards every pending stop signal of its process, as on Linux, including one that was
sent to a single thread. A child raises SIGTSTP while it blocks that, is continued by its parent,
and then unblocks it. It must finish. No part is killed. CONTROL=1 sends SIGTSTP with kill, to the
whole process."""


from process_case import CONTROL, C_HEAD, both, build, give_up, same

program = (
    build(
        C_HEAD
        + r"""
int main(int count, char **words) {
  int told[2], go[2], status; char byte; pipe(told); pipe(go);
  pid_t child = fork();
  if (!child) {
    setpgid(0, 0);
    sigset_t stop; sigemptyset(&stop); sigaddset(&stop, SIGTSTP); sigprocmask(SIG_BLOCK, &stop, 0);
    signal(SIGTSTP, SIG_DFL);
    atoi(words[1]) ? raise(SIGTSTP) : kill(getpid(), SIGTSTP);
    write(told[1], "", 1); read(go[0], &byte, 1);
    return sigprocmask(SIG_UNBLOCK, &stop, 0);
  }
  read(told[0], &byte, 1); kill(child, SIGCONT); write(go[1], "", 1);
  waitpid(child, &status, WUNTRACED);
  puts(WIFSTOPPED(status) ? "the child stopped" : "the child finished");
  if (WIFSTOPPED(status)) kill(child, SIGKILL);
}""",
        "-w",
    )
    + ["0" if CONTROL else "1"]
)
expected, actual = both(program)
if expected != "the child finished":
    give_up("on Linux: " + expected)
same(expected, actual)
