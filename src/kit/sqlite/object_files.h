#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>
#include <vector>

#include "base/file.h"
#include "kit/sqlite/edit.h"

namespace perdure::kit::sqlite {

/// The folder `objects` beside a database. It is made by the first write.
class ObjectFiles {
 public:
  [[nodiscard]] static Path folder_in(const Path& parent) { return parent / "objects"; }

  /// In order.
  static Result<std::vector<std::uint64_t>> list(const Path& parent);

  explicit ObjectFiles(const Path& parent) : folder_(folder_in(parent)) {}

  /// Exactly `size` bytes, with zeros where there is no file or it has ended.
  Result<std::string> read(std::uint64_t object, std::uint64_t offset, std::size_t size);
  /// Whether the file, as a whole, has as much space as it would need to reach `end` with no holes.
  [[nodiscard]] bool has_space_up_to(std::uint64_t object, std::uint64_t end);
  /// The kernel may write it to the disk at any time, so it must be committed.
  Result<> apply(const Edit& edit);
  /// Makes the edits so far durable.
  Result<> sync();
  /// Leaves that to the result's `sync`, which any thread may call.
  [[nodiscard]] ObjectFiles split_off_unsynced() {
    ObjectFiles other(folder_.parent_path());
    other.unsynced_.swap(unsynced_);
    other.is_folder_synced_ = is_folder_synced_;
    return other;
  }

 private:
  [[nodiscard]] Path path_of(std::uint64_t object) const;
  /// -1 if there is no such file. It lasts until the next call.
  Result<int> open(std::uint64_t object, bool may_create);
  Result<> write(const Edit& edit);
  Result<> allocate(const Edit& edit);
  Result<> clear(const Edit& edit);

  Path folder_;
  boost::unordered_flat_map<std::uint64_t, Fd> open_;
  boost::unordered_flat_set<std::uint64_t> unsynced_;
  bool is_folder_synced_ = false;
};

}  // namespace perdure::kit::sqlite
