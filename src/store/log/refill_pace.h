#pragma once

#include <vector>

#include "store/blobs/blob_store.h"

namespace perdure::store {

/// Rations the blobs that a node fetches for replicas that no quorum is waiting for, so that
/// refilling a disk leaves room for the log and for restores.
class RefillPace {
 public:
  explicit RefillPace(const BlobStore& blob_store);

  /// Whether the blob may be fetched now. If so, it is charged for once it has come.
  [[nodiscard]] bool admit(BlobId id);
  /// A replica that a quorum does wait for lacks blobs, so the others pause.
  void give_way() { gave_way_ = now_; }
  void tick();

 private:
  struct Admitted {
    BlobId id;
    Ticks at;
  };

  void settle();

  const BlobStore& blob_store_;
  Ticks now_ = 0;
  std::optional<Ticks> gave_way_;
  std::int64_t credit_bytes_;
  std::vector<Admitted> awaited_;
};

}  // namespace perdure::store
