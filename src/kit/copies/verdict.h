#pragma once

#include <cstdint>

namespace perdure::kit::copies {

/// Why a copy is marked as unsound.
enum class Verdict : std::uint8_t {
  /// Its data may be of another history, as when the other copies have outvoted it.
  condemned,
  /// The log begins after its last record.
  behind,
  /// The database has failed a check.
  damaged_rows,
  /// A block of an object has failed its check, or cannot be read.
  damaged_object,
  /// The disk has failed to read the database or the spool, and may yet do so.
  unreadable,
  /// The disk had no room for the reason. That is what leaves a copy behind.
  unexplained,
  /// The mark itself cannot be read just now.
  unknown,
};

}  // namespace perdure::kit::copies
