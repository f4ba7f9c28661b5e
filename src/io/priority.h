#pragma once

#include <sys/types.h>

#include "io/loop.h"

namespace perdure::io {

/// Asks Linux to run the calling thread, a loop, in slices of 100 µs. It gets no more of a CPU than
/// before, but on waking it goes ahead of threads that compute. That needs no privilege, and has no
/// effect before Linux 6.12. Threads and programs that it starts keep the usual slice.
void take_short_slices();

/// How Linux schedules a thread: the kernel's sched_attr, whose header clashes with the C
/// library's.
struct Priority {
  std::uint32_t size = 0;
  std::uint32_t policy = 0;
  std::uint64_t flags = 0;
  std::int32_t nice = 0;
  std::uint32_t priority = 0;
  std::uint64_t slice_ns = 0;
  std::uint64_t deadline_ns = 0;
  std::uint64_t period_ns = 0;

  /// 0 stands for the calling thread.
  [[nodiscard]] static Priority of(pid_t thread);
  /// If that is allowed.
  void give_to(pid_t thread) const;
};

/// If this process's loop has been put ahead of its workers, puts that thread of a program half way
/// between them for as long as the Hold lasts. What the thread starts meanwhile does not share it.
[[nodiscard]] Hold favour(pid_t thread);

/// If the calling loop has been put ahead of its workers, does the same for the one thread of this
/// one. It is for a thread that mostly waits for a disk: on a crowded machine it would otherwise
/// wait for a CPU after every write, and leave the disk idle.
void share_priority(Worker& worker);

}  // namespace perdure::io
