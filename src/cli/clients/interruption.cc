#include "cli/clients/interruption.h"

#include <poll.h>

#include <atomic>
#include <cerrno>
#include <csignal>
#include <cstdlib>
#include <tuple>

namespace perdure::cli {
namespace {

/// A signal that comes just before a wait does not end it.
constexpr int look_every_ms = 100;

std::atomic<int> caught = 0;

void note(int number) {
  caught = number;
  std::ignore = std::signal(number, SIG_DFL);
}

}  // namespace

void defer_interruption() {
  std::ignore = std::atexit([] {
    if (caught != 0) std::ignore = std::raise(caught);
  });
  for (const int number : {SIGINT, SIGTERM, SIGHUP}) {
    if (std::signal(number, note) == SIG_IGN) std::ignore = std::signal(number, SIG_IGN);
  }
}

Result<> check_interruption() {
  if (caught == 0) return {};
  return fail(EINTR, "interrupted");
}

Result<> await_input(int fd) {
  pollfd wanted{.fd = fd, .events = POLLIN};
  while (caught == 0 && ::poll(&wanted, 1, look_every_ms) <= 0) {
  }
  return check_interruption();
}

}  // namespace perdure::cli
