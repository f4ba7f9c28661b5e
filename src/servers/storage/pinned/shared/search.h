#pragma once

#include "servers/storage/files/inode.h"

namespace perdure::servers::storage {

struct Search {
  /// It gives up after so many entries.
  std::size_t entries_max = 0;
  /// If this is set, no other file is opened.
  std::optional<std::uint64_t> number;
  std::function<bool(const Inode& file)> matches;
};

/// Looks for a file in and below `top`, nearest first. It follows no link, and stays on that mount.
[[nodiscard]] std::optional<Inode> find_file_below(const Inode& top, const Search& search);

}  // namespace perdure::servers::storage
