#pragma once

#include <cstdint>
#include <map>
#include <memory>

#include "base/result.h"
#include "process/history/history.h"
#include "process/pins/pinned_files.h"

namespace perdure::process {

/// Bounds the host files that one life keeps pinned. Each costs its node a descriptor or a mapping,
/// and its size in memory. One that the program has closed still counts until the next checkpoint.
class PinQuota {
 public:
  PinQuota(const Pins& pins, const History& history, PinnedFiles& files)
      : pins_(pins), history_(history), files_(files) {}

  /// The file is the life's already, or is on its way into the store.
  [[nodiscard]] bool covers(FileId id) const {
    return files_.contains(id) || arriving_.contains(id);
  }
  [[nodiscard]] std::uint64_t bytes_left();
  /// Whether it may have one more file, of this size.
  Result<> check(std::uint64_t size) { return check(held(), size); }
  /// The same, if it had only the files of its latest checkpoint and those on their way.
  [[nodiscard]] Result<> check_beside_checkpoint(std::uint64_t size) const;

  void on_uploading(const Pin& pin);
  void on_stored(HeldFile file);

 private:
  struct Load {
    std::size_t files = 0;
    std::uint64_t bytes = 0;

    void add(std::uint64_t size) { *this = {files + 1, bytes + size}; }
  };

  [[nodiscard]] Load arriving() const;
  [[nodiscard]] Load held();
  [[nodiscard]] std::uint64_t bytes_max() const;
  [[nodiscard]] Result<> check(Load load, std::uint64_t size) const;

  const Pins& pins_;
  const History& history_;
  PinnedFiles& files_;
  /// With their sizes.
  std::map<FileId, std::uint64_t> arriving_;
  /// Of both maps, unless a checkpoint has dropped files since.
  Load counted_;
};

}  // namespace perdure::process
