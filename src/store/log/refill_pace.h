#pragma once

#include <vector>

#include "store/blobs/blob_store.h"
#include "store/log/partners.h"

namespace perdure::store {

/// Rations the blobs that a node fetches for replicas that no quorum is waiting for, so that
/// refilling a disk leaves room for the log and for restores.
class RefillPace {
 public:
  RefillPace(const BlobStore& blob_store, const CommitTime& commit_time);

  /// Whether the blob may be fetched now. If so, it is charged for once it has come.
  ///
  /// After a rack's loss every node builds newcomers at once. So their blobs are charged up to four
  /// times over, the slower this node's commits are (journal/settling.md).
  [[nodiscard]] bool admit(BlobId id, bool is_for_newcomer);
  /// An admitted blob may never come, so it gives up its place.
  void on_denied(BlobId id);
  /// A replica that a quorum does wait for lacks blobs, so the others pause.
  void give_way() { gave_way_ = now_; }
  void tick();

 private:
  struct Admitted {
    BlobId id;
    Ticks at;
    std::int64_t weight;
  };

  void settle();

  const BlobStore& blob_store_;
  const CommitTime& commit_time_;
  Ticks now_ = 0;
  std::optional<Ticks> gave_way_;
  std::int64_t credit_bytes_;
  std::vector<Admitted> awaited_;
};

}  // namespace perdure::store
