#!/usr/bin/python3
"""Each POSIX timer sends its own signal, as on Linux, even if another timer uses the same number.
SIGALRM is the default for all of them. Eight one-shot timers, one for each tour, fall due at the
same moment, and the handler must hear of all eight. No part is killed. CONTROL=1 spaces the
deadlines 100 ms apart."""


from process_case import CONTROL, C_HEAD, both, build, give_up, same

program = (
    build(
        C_HEAD
        + r"""
static volatile sig_atomic_t due[8];
static void on_deadline(int signal, siginfo_t *info, void *context) { due[info->si_value.sival_int] += 1 + info->si_overrun; }
int main(int count, char **words) {
  sigaction(SIGALRM, &(struct sigaction){.sa_sigaction = on_deadline, .sa_flags = SA_SIGINFO}, 0);
  time_t second = time(0) + 2;
  for (int tour = 0; tour < 8; tour++) {
    timer_t timer;
    if (timer_create(CLOCK_REALTIME, &(struct sigevent){.sigev_signo = SIGALRM, .sigev_value.sival_int = tour}, &timer)) return 2;
    if (timer_settime(timer, TIMER_ABSTIME, &(struct itimerspec){.it_value = {second, tour * atol(words[1])}}, 0)) return 2;
  }
  while (time(0) < second + 3) sleep(1);
  for (int tour = 0; tour < 8; tour++) printf("%d", due[tour]);
  puts("");
}"""
    )
    + ["100000000" if CONTROL else "0"]
)
expected, actual = both(program)
if expected != "11111111":
    give_up("on Linux: " + expected)
same(expected, actual)
