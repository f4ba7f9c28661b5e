#!/usr/bin/python3
"""A program with a second thread fills buffers of 40 MiB until malloc fails, and then goes on with
those that it has. Its `--memory` is 256 MiB. Right: malloc fails, as under release 0.4.0. No part
is killed. CONTROL=1 starts no thread."""


from process_case import CONTROL, C_HEAD, build, finish, small_site, start, state, verdict

program = build(
    C_HEAD
    + r"""
void *volatile kept;
void *fill(void *) {
  int count = 0;
  for (; count < 20 && (kept = malloc(40 << 20)); count++) memset(kept, 1, 40 << 20);
  printf("%d buffers\n", count);
  return 0;
}
int main(int count, char **words) {
  pthread_t thread;
  if (atoi(words[1])) fill(0); else pthread_create(&thread, 0, fill, 0), pthread_join(thread, 0);
  sleep(3);
}""".replace(
        "void *)", "void *unused)"
    ),
    "-w",
)
small_site()
start("case", [*program, int(CONTROL)], "--memory", "256MiB")
output = finish("case")
verdict(state("case").get("exit_status") == 0 and "20 buffers" not in output, output)
