#pragma once

#include <string>
#include <vector>

#include "store/log/log.h"
#include "store/wal/wal.pb.h"

namespace perdure::store {

/// A disk::Batch as it is put together. One object serves for batch after batch.
class WalBatch {
 public:
  /// One that was read, and is to be written again.
  explicit WalBatch(const disk::Batch& batch);

  /// Empties it.
  void begin(std::uint64_t number);
  void add(const Log::Change& change);
  void add(const wire::Lineage& change);
  void set_oldest_needed(std::uint64_t number) { oldest_needed_ = number; }

  [[nodiscard]] std::uint64_t number() const { return number_; }
  [[nodiscard]] std::uint64_t oldest_needed() const { return oldest_needed_; }
  /// Whether `encode` has so much to copy that it must run off the loop.
  [[nodiscard]] bool is_large() const { return !put_off_.empty(); }
  /// It may be called again, for another file. The view lasts until the next call of any kind.
  [[nodiscard]] std::string_view encode(std::uint64_t oldest_generation);

 private:
  /// A change that shares its entries with the log, until it is encoded.
  struct PutOff {
    std::string state;
    std::uint64_t first_index;
    std::vector<SavedEntry> entries;
  };

  void append(std::string_view state, std::uint64_t first_index, const auto& entries);

  std::uint64_t number_;
  std::uint64_t oldest_needed_;
  /// The changes take the first `changes_bytes_` of it, and the other fields follow.
  std::string encoded_;
  std::size_t changes_bytes_;
  std::vector<PutOff> put_off_;
};

}  // namespace perdure::store
