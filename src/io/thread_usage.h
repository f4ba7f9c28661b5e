#pragma once

#include <sys/resource.h>

#include <ctime>

#include "base/time.h"

// These tell a thread that has worked or blocked from one that has only waited for a core. Each is
// a system call.
namespace perdure::io {

[[nodiscard]] inline Duration thread_cpu_time(clockid_t clock = CLOCK_THREAD_CPUTIME_ID) {
  timespec time{};
  ::clock_gettime(clock, &time);
  return time.tv_sec * 1s + time.tv_nsec * 1ns;
}

/// Those of this thread that were for its loop's lock, and so say nothing about its work.
inline thread_local long sleeps_for_lock = 0;

/// It leaves those out.
[[nodiscard]] inline long count_thread_sleeps() {
  rusage usage{};
  ::getrusage(RUSAGE_THREAD, &usage);
  return usage.ru_nvcsw - sleeps_for_lock;
}

}  // namespace perdure::io
