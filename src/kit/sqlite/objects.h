#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/result.h"

namespace perdure::kit::sqlite {

/// Numbered runs of bytes that change in the same transactions as the database, which gives them
/// out. An edit is undone with its operation or its batch, and reaches `objects/NUMBER` only once
/// it is committed. Reads see every edit so far.
///
/// An object has no size and need not be made: it is zeros wherever nothing was written. So a
/// service keeps sizes in its tables. Failures are sticky, as the database's are. Every 4 KiB has a
/// checksum in the database, and bytes that fail it count as damage.
class Objects {
 public:
  static constexpr std::uint64_t size_max = 1ULL << 43;

  virtual ~Objects() = default;

  /// Exactly `size` bytes.
  [[nodiscard]] virtual std::string read(std::uint64_t object, std::uint64_t offset,
                                         std::size_t size) = 0;
  /// Fails with ENOSPC or EFBIG, and has then changed nothing.
  virtual Result<> write(std::uint64_t object, std::uint64_t offset, std::string_view bytes) = 0;
  /// Makes these bytes zeros, and frees their space.
  virtual void clear(std::uint64_t object, std::uint64_t offset, std::uint64_t size) = 0;
  /// The same for all from `size` on.
  virtual void truncate(std::uint64_t object, std::uint64_t size) = 0;
  /// The same for all of it, with its file.
  void remove(std::uint64_t object) { truncate(object, 0); }
};

}  // namespace perdure::kit::sqlite
