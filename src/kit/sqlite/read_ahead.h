#pragma once

#include <set>

#include "kit/sqlite/object_files.h"

// After a restart nothing is cached, and a disk that is busy with restores makes each read wait its
// turn. These hints let a volume's first reads share one turn. None can fail or waits for its data.

namespace perdure::kit::sqlite {

/// A larger file is left alone, since little of it will be wanted.
inline constexpr std::int64_t read_ahead_bytes_max = 4 << 20;

/// Not for a database's main file: closing that would drop the process's locks on it.
void read_ahead(const Path& file);

/// The blocks of objects that edits change in part, and so must read first.
class EditsReadAhead {
 public:
  explicit EditsReadAhead(const Path& parent) : files_(parent, O_RDONLY) {}

  /// Takes an encoded Record. One that is only a part of a batch is passed over.
  void add(std::string_view record);

 private:
  ObjectFiles files_;
  /// (object, block)
  std::set<std::pair<std::uint64_t, std::uint64_t>> asked_;
};

}  // namespace perdure::kit::sqlite
