#pragma once

#include <map>
#include <mutex>

#include "store/blobs/types.h"

namespace perdure::store {

/// The blobs whose puts have ended without this node's disk. They are read from here until it has
/// them. Only `find` is safe on any thread.
class OwedBlobs {
 public:
  /// Two intervals' checkpoints of a full node fit.
  static constexpr std::size_t bytes_max = 128 << 20;

  [[nodiscard]] bool has_room_for(const Blob& blob) const {
    return contains(blob.id) || bytes_ + blob.bytes->size() <= bytes_max;
  }
  void add(const Blob& blob) {
    const std::scoped_lock lock(mutex_);
    if (blobs_.emplace(blob.id, blob.bytes).second) bytes_ += blob.bytes->size();
  }
  void remove(BlobId id) {
    if (!contains(id)) return;
    const std::scoped_lock lock(mutex_);
    bytes_ -= blobs_.extract(id).mapped()->size();
  }

  /// Null if it is not owed.
  [[nodiscard]] Bytes find(BlobId id) const {
    const std::scoped_lock lock(mutex_);
    const auto found = blobs_.find(id);
    return found == blobs_.end() ? nullptr : found->second;
  }
  [[nodiscard]] bool contains(BlobId id) const { return blobs_.contains(id); }
  [[nodiscard]] const std::map<BlobId, Bytes>& all() const { return blobs_; }
  [[nodiscard]] std::size_t bytes() const { return bytes_; }

 private:
  mutable std::mutex mutex_;
  std::map<BlobId, Bytes> blobs_;
  std::size_t bytes_ = 0;
};

}  // namespace perdure::store
