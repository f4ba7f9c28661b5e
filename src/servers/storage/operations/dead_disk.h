#pragma once

#include <fcntl.h>
#include <unistd.h>

#include "base/file.h"
#include "kit/service.h"

namespace perdure::servers::storage {

/// Whether the file system of this folder has.
[[nodiscard]] inline bool has_stopped(int folder, const char* path = ".") {
  const Fd opened(::openat(folder, path, O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  return (opened.get() < 0 || ::fsync(opened.get()) != 0) && errno == EIO;
}

/// An EIO is a call's own only while the file system of `folder` runs. If that has stopped, as when
/// its disk has lost power, the server stops without answering, and its next start runs the call.
template <typename T>
Result<T> halt_if_disk_is_dead(Result<T> result, kit::Context& context, int folder) {
  if (result || result.error().code != EIO) return result;
  if (has_stopped(folder)) {
    context.halt({EIO, "the file system of its files has stopped: Input/output error"});
  }
  return result;
}

}  // namespace perdure::servers::storage
