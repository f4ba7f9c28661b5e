#pragma once

#include <string>

#include "files/vfs.h"
#include "kernel/syscall.h"

namespace perdure::kernel {

/// A path that a system call was given.
struct PathArgument {
  std::string text;
  int folder = AT_FDCWD;
  bool follow = true;
  /// The path was empty, under AT_EMPTY_PATH, and so means this open file. `text` leads to it.
  files::FileRef file;

  [[nodiscard]] files::PathAt at() const { return {text, folder, follow}; }
};

/// Reads it once for each system call, as Linux does. `flags` may hold AT_SYMLINK_NOFOLLOW and
/// AT_EMPTY_PATH; any other is EINVAL.
[[nodiscard]] Result<PathArgument> read_path(Syscall& call, int folder, Address address,
                                             int flags = 0);

/// The descriptor's file, or EBADF if it was opened with O_PATH.
[[nodiscard]] Result<files::FileRef> opened_file(Syscall& call, int descriptor);

/// files::Vfs::make_special, whose refusal is reported.
[[nodiscard]] Result<files::Status> make_special(const Syscall& call, files::PathAt path,
                                                 std::uint32_t mode);

/// The failure of a call that gives a file this mode. It is reported if a set-ID bit was the cause.
[[nodiscard]] std::unexpected<Error> refusal_of_mode(const Syscall& call, Error error,
                                                     std::uint32_t mode);

/// Opens both files or neither, and gives the program their numbers. `flags` may hold O_CLOEXEC.
[[nodiscard]] Reply open_pair(const Syscall& call, files::FileRef first, files::FileRef second,
                              Address numbers_at, int flags);

/// The reply of a system call that gives 0 on success.
[[nodiscard]] inline Reply zero_or_error(Result<> result) {
  TRY(std::move(result));
  return 0;
}

}  // namespace perdure::kernel
