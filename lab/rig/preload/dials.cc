// Preloaded into the programs of a machine whose wall clock a scenario steps, or whose syncs it
// fails, because Linux has no namespace for the one and no switch for the other.

#include "lab/rig/preload/dials.h"

#include <dlfcn.h>
#include <fcntl.h>
#include <linux/aio_abi.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <unistd.h>

#include <array>
#include <bit>
#include <cerrno>
#include <cstdarg>
#include <cstdlib>
#include <ctime>

namespace {

using perdure::lab::Dials;

const volatile Dials* map_dials() {
  const char* path = std::getenv(perdure::lab::dials_variable);
  const int file = path == nullptr ? -1 : ::open(path, O_RDONLY | O_CLOEXEC);
  const void* mapped = ::mmap(nullptr, sizeof(Dials), PROT_READ, MAP_SHARED, file, 0);
  // To run on without them would pass a test that was never made.
  if (mapped == MAP_FAILED) std::abort();
  ::close(file);
  return static_cast<const Dials*>(mapped);
}

const volatile Dials& dials() {
  static const volatile Dials* const mapped = map_dials();
  return *mapped;
}

int sync_with(long call, int file) {
  const auto error = static_cast<int>(dials().sync_error);
  if (error == 0) return static_cast<int>(::syscall(call, file));
  errno = error;
  return -1;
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
  const int result = real(clock, reading);
  if (result == 0 && (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE)) {
    reading->tv_sec += dials().clock_shift_s;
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

extern "C" int fsync(int file) { return sync_with(SYS_fsync, file); }
extern "C" int fdatasync(int file) { return sync_with(SYS_fdatasync, file); }

// A node's write through AIO is a sync too. It is accepted, writes nothing, and ends with the
// error. So a node that took it for done would lack those bytes after a power cut.
extern "C" long syscall(long call, ...) noexcept {  // NOLINT(cert-dcl50-cpp)
  static const auto real = reinterpret_cast<long (*)(long, ...)>(::dlsym(RTLD_NEXT, "syscall"));
  std::array<long, 6> with{};
  va_list arguments;
  va_start(arguments, call);
  for (long& argument : with) argument = va_arg(arguments, long);
  va_end(arguments);
  if (const long error = call == SYS_io_submit ? dials().sync_error : 0; error != 0) {
    iocb emptied = **std::bit_cast<iocb**>(with[2]);
    emptied.aio_nbytes = 0;
    emptied.aio_data = error;
    iocb* requests = &emptied;
    return real(call, with[0], 1L, &requests);
  }
  const long result = real(call, with[0], with[1], with[2], with[3], with[4], with[5]);
  if (call == SYS_io_getevents && result == 1) {
    io_event& event = *std::bit_cast<io_event*>(with[3]);
    if (event.res == 0) event.res = -static_cast<long>(event.data);
  }
  return result;
}
