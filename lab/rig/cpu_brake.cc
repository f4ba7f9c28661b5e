#include "lab/rig/cpu_brake.h"

#include <sys/syscall.h>

#include <csignal>
#include <future>
#include <ranges>

#include "lab/rig/processes.h"

namespace perdure::lab {
namespace {

constexpr Duration period = 40ms;
/// A new process escapes until the next listing.
constexpr int periods_per_listing = 10;
/// The shortest stop that a server can take for a freeze.
constexpr Duration long_stop = 150ms;

struct Victim {
  pid_t pid = 0;
  /// So that a process ID that is reused is never signalled.
  Fd descriptor;
  Instant stopped;
  Instant continued;
};

std::vector<Victim> list_victims(const std::vector<pid_t>& roots) {
  std::vector<Victim> victims;
  for (const pid_t pid : ProcessTree().descendants(roots)) {
    if (Fd descriptor(static_cast<int>(::syscall(SYS_pidfd_open, pid, 0))); descriptor) {
      victims.push_back({pid, std::move(descriptor)});
    }
  }
  return victims;
}

void send(const Victim& victim, int signal) {
  ::syscall(SYS_pidfd_send_signal, victim.descriptor.get(), signal, nullptr, 0);
}

/// Parents stop first and go on last, so that none finds one of its own stopped.
void hold(std::vector<Victim>& victims, Instant until) {
  for (Victim& victim : victims) {
    victim.stopped = Instant::clock::now();
    send(victim, SIGSTOP);
  }
  std::this_thread::sleep_until(until);
  for (Victim& victim : victims | std::views::reverse) {
    send(victim, SIGCONT);
    victim.continued = Instant::clock::now();
  }
}

}  // namespace

std::jthread brake_descendants(std::vector<pid_t> roots, double share,
                               std::vector<LongStop>& long_stops) {
  return std::jthread([roots = std::move(roots), share, &long_stops](const std::stop_token& stop) {
    const auto running = std::chrono::duration_cast<Duration>(period * share);
    std::vector<Victim> victims = list_victims(roots);
    // On a busy host a listing takes many periods, so it has a thread of its own.
    std::future<std::vector<Victim>> listing;
    for (int turn = 1; !stop.stop_requested(); ++turn) {
      hold(victims, Instant::clock::now() + period - running);
      const Instant released = Instant::clock::now();
      for (const Victim& victim : victims) {
        if (victim.continued - victim.stopped < long_stop) continue;
        long_stops.push_back({names_of(victim.pid), victim.stopped, victim.continued});
      }
      if (!listing.valid() && turn % periods_per_listing == 0) {
        listing = std::async(std::launch::async, list_victims, roots);
      }
      std::this_thread::sleep_until(released + running);
      if (listing.valid() && listing.wait_for(0s) == std::future_status::ready) {
        victims = listing.get();
      }
    }
  });
}

}  // namespace perdure::lab
