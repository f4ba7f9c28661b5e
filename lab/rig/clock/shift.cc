// Preloaded into the programs of a machine whose wall clock a scenario steps, because Linux has no
// namespace for that clock. It adds the seconds in the file that clock_file_variable names, which
// the lab changes while they run.

#include "lab/rig/clock/shift.h"

#include <dlfcn.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/time.h>
#include <unistd.h>

#include <atomic>
#include <cstdlib>
#include <ctime>

namespace {

const std::atomic<std::int64_t>* map_shift() {
  const char* path = std::getenv(perdure::lab::clock_file_variable);
  const int file = path == nullptr ? -1 : ::open(path, O_RDONLY | O_CLOEXEC);
  const void* mapped = ::mmap(nullptr, sizeof(std::int64_t), PROT_READ, MAP_SHARED, file, 0);
  // To run on with the host's clock would pass a test that was never made.
  if (mapped == MAP_FAILED) std::abort();
  ::close(file);
  return static_cast<const std::atomic<std::int64_t>*>(mapped);
}

timespec wall_time() {
  timespec now{};
  ::clock_gettime(CLOCK_REALTIME, &now);
  return now;
}

}  // namespace

extern "C" int clock_gettime(clockid_t clock, timespec* reading) noexcept {
  static const auto real =
      reinterpret_cast<decltype(&clock_gettime)>(::dlsym(RTLD_NEXT, "clock_gettime"));
  static const std::atomic<std::int64_t>* const shift_s = map_shift();
  const int result = real(clock, reading);
  if (result == 0 && (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE)) {
    reading->tv_sec += *shift_s;
  }
  return result;
}

extern "C" int gettimeofday(timeval* reading, void* /*zone*/) noexcept {
  const timespec now = wall_time();
  *reading = {.tv_sec = now.tv_sec, .tv_usec = now.tv_nsec / 1000};
  return 0;
}

extern "C" time_t time(time_t* reading) noexcept {
  const time_t now = wall_time().tv_sec;
  if (reading != nullptr) *reading = now;
  return now;
}
