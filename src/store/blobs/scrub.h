#pragma once

#include <functional>
#include <mutex>
#include <set>

#include "io/loop.h"
#include "store/blobs/pack.h"
#include "store/timing.h"

namespace perdure::store {

/// Looks for damaged blobs: among those that a read has failed on, and slowly among all.
class BlobScrub {
 public:
  /// What it needs of the blob store.
  struct Hooks {
    std::function<std::vector<BlobId>()> list;
    std::function<bool(BlobId)> has;
    std::function<void(BlobId)> on_sound;
    std::function<void(BlobId)> on_damaged;
    /// A read has failed on a blob that is known not to be here.
    std::function<void(BlobId)> on_missed;
  };

  /// `writer` is the thread that changes `pack`. It is given one job at a time, so that writes get
  /// their turn however much there is to check.
  BlobScrub(Pack& pack, io::Worker& writer, Hooks hooks)
      : pack_(pack), writer_(writer), hooks_(std::move(hooks)) {}

  /// These two are safe on any thread.
  void on_read_failed(BlobId id, const Error& error);
  void suspect(BlobId id);
  /// Whether some have yet to be judged.
  [[nodiscard]] bool has_suspects() const;
  /// It begins no check for a while, since mending what it finds is of no use.
  void rest();
  void tick(std::size_t blob_count);

 private:
  std::vector<BlobId> take_suspects();
  std::vector<BlobId> take_next_due();
  void check_more();

  Pack& pack_;
  io::Worker& writer_;
  Hooks hooks_;
  /// Of the job under way. It is urgent if it checks suspects.
  std::optional<Urgency> checking_;
  /// What is left of this pass.
  std::vector<BlobId> unchecked_;
  std::size_t due_ = 0;
  /// Towards the next that is due, in blobs times the ticks of a pass.
  Ticks accrued_ = 0;
  Ticks rest_ticks_ = 0;
  mutable std::mutex suspects_mutex_;
  std::set<BlobId> suspects_;
};

}  // namespace perdure::store
