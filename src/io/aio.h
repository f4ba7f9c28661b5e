#pragma once

#include <linux/aio_abi.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <cstddef>
#include <ctime>
#include <utility>

namespace perdure::io {

/// Makes a context of Linux's AIO for so many requests at once, or sets `errno` and leaves it 0.
[[nodiscard]] inline bool set_up_aio(aio_context_t& context, std::size_t requests) {
  if (::syscall(SYS_io_setup, requests, &context) != 0) return false;
  // A write whose result a seccomp filter withheld would never end, so that call is tried first.
  timespec no_wait{};
  if (::syscall(SYS_io_getevents, context, 0, 0, nullptr, &no_wait) == 0) return true;
  const int error = errno;
  ::syscall(SYS_io_destroy, std::exchange(context, 0));
  errno = error;
  return false;
}

}  // namespace perdure::io
