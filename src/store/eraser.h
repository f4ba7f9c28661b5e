#pragma once

#include <vector>

#include "store/blobs/blob_store.h"
#include "store/wal/wal.h"

namespace perdure::store {

/// Removes from the node's files every trace of the entries and blobs that its logs have dropped,
/// when some log asks for that. A log goes on asking, across restarts, until it has been done.
///
/// The logs move to fresh files first. That makes their trims durable, which releases the blobs.
class Eraser {
 public:
  Eraser(Wal& wal, BlobStore& blob_store) : wal_(wal), blob_store_(blob_store) {}

  [[nodiscard]] bool is_wanted() const { return wal_.awaits_erasure(); }
  /// The node is about to stop, so nothing is paced or waited for.
  void hurry() { hurry_until_ = now_ + erasing_ticks; }
  /// While a damaged log lies aside, erasing does not settle what was asked.
  void tick(bool has_damaged_files);

 private:
  enum class Stage { idle, log, blobs };

  void begin(bool settles);
  void finish();

  Wal& wal_;
  BlobStore& blob_store_;
  Stage stage_ = Stage::idle;
  /// With Log::erasures_asked as of the beginning.
  std::vector<std::pair<Log*, std::uint64_t>> askers_;
  Ticks now_ = 0;
  Ticks rest_until_ = 0;
  Ticks hurry_until_ = 0;
};

}  // namespace perdure::store
