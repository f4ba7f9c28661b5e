#pragma once

#include <cstdint>
#include <functional>
#include <span>
#include <string>

#include "files/file.h"
#include "guest/loader.h"
#include "kernel/syscall.h"

/// Copying into memory a file that cannot be mapped, being private or on a mount.
///
/// Its start is read first, and held in the thread's Memo. The rest is loaded piece by piece, once
/// there is memory for it, so that no step and no checkpoint ever handles the whole.
namespace perdure::kernel {

/// The most that is copied from one file: else ENOMEM.
inline constexpr std::uint64_t copied_bytes_max = 1ULL << 30;

/// What has been read of a range of a file.
struct Excerpt {
  std::string start;
  /// Of the range, as far as the file reaches. At least that of `start`.
  std::uint64_t size = 0;
};

/// Of up to `size` bytes from `offset`. It may block, and keeps what it has read under `key`.
Result<Excerpt> read_excerpt(const Syscall& call, files::File& file, files::Key key,
                             std::uint64_t offset, std::uint64_t size);

/// Leaves a part of the file for `finish_loading`. Its address must be mapped by then.
void load_later(const Syscall& call, files::FileRef file, guest::FilePart part);
/// True from the first `load_later` until the system call ends.
[[nodiscard]] bool is_loading(const Syscall& call);
/// Blocks until all those parts are in memory.
Result<> finish_loading(const Syscall& call);

/// How often a copy is checked before its file counts as one that keeps changing.
inline constexpr std::uint64_t copy_tries_max = 3;

/// What a file's status tells of its version.
struct FileStamp {
  std::uint64_t size = 0;
  Duration changed{};
};

/// Gives bytes of a copy, counting from its start.
using CopyReader = std::function<Result<std::string>(std::uint64_t start, std::size_t size)>;

/// False while it replays a release that did not check its copies of mounted files.
[[nodiscard]] bool checks_copies(const Syscall& call);
/// For a copy that is about to begin, so that any change from now on gives the file another stamp.
/// It may block, and asks anew each time.
Result<FileStamp> stamp_of(const Syscall& call, files::File& file);
/// Reads a range again, and compares it with its copy. It may block, and keeps its place under
/// `key`.
Result<bool> matches_file(const Syscall& call, files::File& file, files::Key key,
                          std::uint64_t offset, std::uint64_t size, const CopyReader& read_copy);
/// False if the loaded `parts` may be of two versions of the file. It may block, and keeps its
/// place under `key`, but not its result.
///
/// A host's times miss some writes, so the bytes are read again. That misses a write which is
/// undone, so the times must agree too.
Result<bool> is_one_version(const Syscall& call, files::File& file, files::Key key,
                            std::span<const guest::FilePart> parts, FileStamp before);

}  // namespace perdure::kernel
