#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <tuple>

#include "base/result.h"

namespace perdure::kit::sqlite {

/// Numbered runs of bytes that change in the same transactions as the database, which gives them
/// out. An edit is undone with its operation or its batch, and reaches `objects/NUMBER` only once
/// it is committed. Reads see every edit so far.
///
/// An object has no size and need not be made: it is zeros wherever nothing was written. So a
/// service keeps sizes in its tables. A call that fails has changed nothing.
///
/// Every 4 KiB has a checksum in the database. A call that needs bytes which fail it gets EIO. On a
/// replicated volume that also stops the server, so that another copy takes over.
class Objects {
 public:
  static constexpr std::uint64_t size_max = 1ULL << 43;

  virtual ~Objects() = default;

  /// Exactly `size` bytes.
  virtual Result<std::string> read(std::uint64_t object, std::uint64_t offset,
                                   std::size_t size) = 0;
  /// These two may fail with ENOSPC or EFBIG.
  virtual Result<> write(std::uint64_t object, std::uint64_t offset, std::string_view bytes) = 0;
  /// Takes the space for later writes, on each disk that has it.
  virtual Result<> allocate(std::uint64_t object, std::uint64_t offset, std::uint64_t size) = 0;
  /// Makes these bytes zeros, and frees their space.
  virtual Result<> clear(std::uint64_t object, std::uint64_t offset, std::uint64_t size) = 0;
  /// The same for all from `size` on.
  Result<> truncate(std::uint64_t object, std::uint64_t size) {
    return clear(object, size, size_max);
  }
  /// The same for all of it, with its file.
  void remove(std::uint64_t object) { std::ignore = truncate(object, 0); }
};

}  // namespace perdure::kit::sqlite
