#include "net/signals.h"

#include <fcntl.h>
#include <sys/eventfd.h>

#include <array>
#include <atomic>
#include <csignal>
#include <mutex>

#include "base/fd.h"
#include "base/invariant.h"

namespace perdure::net {
namespace {

/// An eventfd that the handler writes to. It is never closed, since a handler may be running.
std::atomic<int> bell = -1;
std::array<std::atomic<unsigned>, NSIG> arrivals;
/// Guards the two arrays below, and the making of `bell`.
std::mutex mutex;
std::array<int, NSIG> watchers;
std::array<struct sigaction, NSIG> former_actions;

void on_signal(int signal) {
  const int saved = errno;
  ++arrivals[signal];
  ::eventfd_write(bell, 1);
  errno = saved;
}

void take_over(int signal) {
  struct sigaction action{};
  action.sa_handler = on_signal;
  INVARIANT(::sigaction(signal, &action, &former_actions.at(signal)) == 0);
}

}  // namespace

bool has_arrived(int signal) { return arrivals.at(signal) > 0; }

Hold watch_signal(io::Loop& loop, int signal, Task task) {
  const std::scoped_lock lock(mutex);
  if (bell < 0) bell = ::eventfd(0, EFD_CLOEXEC);
  // A loop watches a descriptor only once.
  Fd copy(::fcntl(bell, F_DUPFD_CLOEXEC, 0));
  Hold watch = loop.watch_eventfd(
      copy.get(), [signal, seen = arrivals.at(signal).load(), task = std::move(task)]() mutable {
        if (seen == arrivals[signal]) return;
        // Each arrival has a turn of its own, since the task may drop its Hold.
        if (++seen != arrivals[signal]) ::eventfd_write(bell, 1);
        task();
      });
  if (watchers[signal]++ == 0) take_over(signal);
  return Hold([signal, copy = std::move(copy), watch = std::move(watch)]() mutable {
    watch = {};
    const std::scoped_lock lock(mutex);
    if (--watchers[signal] == 0) ::sigaction(signal, &former_actions.at(signal), nullptr);
  });
}

}  // namespace perdure::net
