#include "lab/rig/cpu_brake.h"

#include <sys/syscall.h>

#include <csignal>
#include <ranges>

#include "lab/rig/processes.h"

namespace perdure::lab {
namespace {

constexpr Duration period = 40ms;
/// A new process escapes until the next listing.
constexpr int periods_per_listing = 10;

/// Descriptors, so that a process ID that is reused is never signalled.
std::vector<Fd> list_processes(std::span<const pid_t> roots) {
  std::vector<Fd> processes;
  for (const pid_t pid : ProcessTree().descendants(roots)) {
    if (Fd process(static_cast<int>(::syscall(SYS_pidfd_open, pid, 0))); process) {
      processes.push_back(std::move(process));
    }
  }
  return processes;
}

void send(const Fd& process, int signal) {
  ::syscall(SYS_pidfd_send_signal, process.get(), signal, nullptr, 0);
}

}  // namespace

std::jthread brake_descendants(std::vector<pid_t> roots, double share) {
  return std::jthread([roots = std::move(roots), share](const std::stop_token& stop) {
    const auto running = std::chrono::duration_cast<Duration>(period * share);
    std::vector<Fd> processes = list_processes(roots);
    for (int turn = 1; !stop.stop_requested(); ++turn) {
      const Instant began = Instant::clock::now();
      // Parents stop first and go on last, so that none finds one of its own stopped.
      for (const Fd& process : processes) send(process, SIGSTOP);
      if (turn % periods_per_listing == 0) processes = list_processes(roots);
      std::this_thread::sleep_until(began + period - running);
      for (const Fd& process : processes | std::views::reverse) send(process, SIGCONT);
      std::this_thread::sleep_for(running);
    }
  });
}

}  // namespace perdure::lab
