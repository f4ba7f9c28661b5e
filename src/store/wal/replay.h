#pragma once

#include <map>
#include <string_view>
#include <vector>

#include "store/log/log.h"

namespace perdure::store {

/// Rebuilds a node's logs from the encoded disk::Batches of its write-ahead log. It reads them in
/// place, and copies only the entries that may be left at the end. Failures are EIO.
class WalReplay {
 public:
  /// Learns how far the logs will be trimmed. Give it the newest batches, through the last, first.
  Result<> foresee(std::string_view batch);
  /// Then give it all, oldest first. The earliest may be gone, so a log can pass through states
  /// with gaps, which later changes trim away or rewrite.
  Result<> apply(std::string_view batch, std::uint64_t number);
  Result<std::vector<SavedLog>> finish();
  [[nodiscard]] const wire::Lineage& lineage() const { return lineage_; }

 private:
  /// Views into a disk::Change.
  struct Change {
    std::uint64_t shard = 0;
    std::uint64_t base = 0;
    std::uint64_t first_index = 0;
    std::vector<std::string_view> entries;
    std::string_view columns;
    /// A disk::Change of all but those two.
    std::string state;
  };

  struct Shard {
    SavedLog log;
    /// The index of the first entry.
    std::uint64_t first = 1;
    std::uint64_t last_base = 0;
    /// Of its last Change.
    std::string state;
  };

  /// Calls `visit` with `change_` set to each in turn, and gives the batch's number. It also sets
  /// `lineage_change_`.
  Result<std::uint64_t> each_change(std::string_view batch, auto visit);
  Result<> read_change(std::string_view bytes);
  Result<> apply_change(std::uint64_t batch);

  std::map<std::uint64_t, Shard> shards_;
  Change change_;
  wire::Lineage lineage_;
  std::string_view lineage_change_;
};

}  // namespace perdure::store
