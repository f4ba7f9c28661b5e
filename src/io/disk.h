#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/file.h"
#include "base/result.h"

namespace perdure::io {

/// No file's `block_bytes` is greater.
inline constexpr std::size_t block_bytes_max = 4096;

constexpr std::uint64_t round_up(std::uint64_t bytes, std::uint64_t block_bytes) {
  return (bytes + block_bytes - 1) / block_bytes * block_bytes;
}

/// `size` bytes within `buffer`, whose contents are lost, that a device can use in place.
[[nodiscard]] std::span<char> aligned_within(std::string& buffer, std::size_t size);

/// An open file, which stays readable after it is removed. Calls block, and are safe on any thread.
///
/// Until `sync` returns, a power cut may keep any of the 512-byte sectors written and lose the
/// rest.
class File {
 public:
  struct Read {
    std::uint64_t offset = 0;
    /// From `aligned_within`.
    std::span<char> into;
    /// Fewer bytes than `into` holds only at the end of the file.
    Result<std::size_t> got;
  };

  virtual ~File() = default;

  /// From now on, where the file system allows it, bytes go straight to and from the device. They
  /// still need a `sync`. The offsets and sizes of `write` and `read_all` must then be multiples of
  /// `block_bytes`, and `write` copies bytes that are not from `aligned_within`. Call it before the
  /// file is shared among threads.
  virtual void bypass_cache() {}
  /// For a DirectWriter, or -1 if the cache is not bypassed.
  [[nodiscard]] virtual int direct_fd() const { return -1; }
  [[nodiscard]] virtual std::size_t block_bytes() const = 0;

  [[nodiscard]] virtual Result<std::uint64_t> size() = 0;
  /// Returns fewer than `size` bytes only at the end of the file.
  [[nodiscard]] virtual Result<std::string> read(std::uint64_t offset, std::size_t size) = 0;
  /// Keeps the device busy with all of them at once, where it can.
  virtual void read_all(std::span<Read> reads) = 0;
  /// A failure may leave a part of the bytes written.
  [[nodiscard]] virtual Result<> write(std::uint64_t offset, std::string_view bytes) = 0;
  /// Lengthens the file to `size` with zeros, and takes the space for them now.
  [[nodiscard]] virtual Result<> reserve(std::uint64_t size) = 0;
  /// Drops the bytes from `size` on.
  [[nodiscard]] virtual Result<> truncate(std::uint64_t size) = 0;
  /// Turns these bytes to zeros and gives their space back. Not every file system can.
  [[nodiscard]] virtual Result<> discard(std::uint64_t offset, std::uint64_t size) = 0;
  /// Promises nothing, but lets the next read see the device and not a copy in memory.
  virtual void forget_cache() {}
  /// After a failure the unsynced writes may be lost, even if they can be read and a later sync
  /// succeeds.
  [[nodiscard]] virtual Result<> sync() = 0;
};

/// Of a whole file system, which others may share.
struct DiskSpace {
  std::uint64_t size_bytes = 0;
  std::uint64_t free_bytes = 0;
};

/// One flat folder of files. Calls block, and are safe on any thread.
class Disk {
 public:
  virtual ~Disk() = default;

  [[nodiscard]] virtual Result<std::vector<std::string>> list() = 0;
  [[nodiscard]] virtual Result<std::shared_ptr<File>> open(const std::string& name) = 0;
  /// Fails with EEXIST if there is such a file.
  [[nodiscard]] virtual Result<std::shared_ptr<File>> create(const std::string& name) = 0;
  [[nodiscard]] virtual Result<> remove(const std::string& name) = 0;
  /// Makes the creations and removals so far durable. Until then a power cut may undo any of them.
  [[nodiscard]] virtual Result<> sync() = 0;
  [[nodiscard]] virtual Result<DiskSpace> space() = 0;
};

/// One that states no size counts as very large.
[[nodiscard]] Result<DiskSpace> space_of(const Path& folder);

/// The host's folder `folder`, which is made if it is missing.
[[nodiscard]] Result<std::unique_ptr<Disk>> open_disk(const Path& folder);

}  // namespace perdure::io
