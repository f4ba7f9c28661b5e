#pragma once

#include <span>
#include <vector>

#include "store/blobs/holes.h"

namespace perdure::store {

/// Of one write. The log finds only one ahead of its own, unless more take no longer (WriteDepth).
inline constexpr std::size_t write_bytes_max = 256 << 10;

/// Decides where in the data file each blob goes. Nothing is ever moved. Space that the file
/// already has is used first, since writing there needs no commit of the file system's journal.
class Space {
 public:
  /// All of the file is free at first.
  explicit Space(std::uint64_t file_bytes = 0);

  /// False if it is beyond the file, or some of it is in use.
  [[nodiscard]] bool claim(Extent extent);
  /// An extent for each size, side by side as far as the holes allow and one write can cover.
  [[nodiscard]] std::vector<Extent> take(std::span<const std::uint64_t> sizes);
  void release(Extent extent);

  /// Free space that there has been no use for since the last call, to give back to the file
  /// system.
  [[nodiscard]] std::vector<Extent> take_surplus();
  /// The same for all free space beyond `bytes`.
  [[nodiscard]] std::vector<Extent> take_all_but(std::uint64_t bytes);
  /// The file system would not have it.
  void put_back(Extent extent);
  [[nodiscard]] std::uint64_t used_bytes() const { return used_bytes_; }
  [[nodiscard]] std::uint64_t free_bytes() const { return free_.bytes(); }

 private:
  Holes free_;
  /// What the file system has yet to provide: what was given back, and all beyond the file's end.
  Holes bare_;
  std::uint64_t used_bytes_ = 0;
  std::uint64_t least_free_bytes_ = 0;
};

}  // namespace perdure::store
