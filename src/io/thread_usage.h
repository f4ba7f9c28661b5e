#pragma once

#include <sys/resource.h>

#include <ctime>

#include "base/time.h"

// These tell a thread that has worked or blocked from one that has only waited for a core. Each is
// a system call.
namespace perdure::io {

[[nodiscard]] inline Duration thread_cpu_time() {
  timespec time{};
  ::clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return time.tv_sec * 1s + time.tv_nsec * 1ns;
}

[[nodiscard]] inline long count_thread_sleeps() {
  rusage usage{};
  ::getrusage(RUSAGE_THREAD, &usage);
  return usage.ru_nvcsw;
}

}  // namespace perdure::io
