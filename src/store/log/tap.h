#pragma once

#include <deque>
#include <vector>

#include "store/backup/backup.pb.h"
#include "store/log/log.h"

namespace perdure::store {

/// Keeps an owner's committed entries and their blobs until a backup has read them. So the log is
/// trimmed as usual meanwhile. It retains an entry's blobs only once the log lets them go, since a
/// log may name many millions.
class Tap {
 public:
  Tap(const Log& log, BlobStore& blob_store);
  Tap(const Tap&) = delete;
  Tap& operator=(const Tap&) = delete;
  ~Tap();

  /// Of all that it has ever kept.
  [[nodiscard]] const LogSpan& span() const { return span_; }
  /// Its reader has fallen so far behind that it takes no more.
  [[nodiscard]] bool has_overflowed() const { return has_overflowed_; }
  /// The owner must announce no commit meanwhile.
  [[nodiscard]] bool is_holding() const { return phase_ == Phase::holding; }

  void on_committed(std::uint64_t through);
  /// It takes no later entry.
  void hold() { phase_ = Phase::holding; }
  void release() { phase_ = Phase::released; }

  /// Gives up its first entries, as long as any of `budget_bytes` is left.
  [[nodiscard]] LogSlice read(std::size_t& budget_bytes);
  /// Lets go of the blobs of those that have been read.
  void release_blobs();

 private:
  enum class Phase : std::uint8_t { following, holding, released };

  [[nodiscard]] std::uint64_t first_index() const {
    return span_.last_index() + 1 - entries_.size();
  }
  void retain_dropped();

  const Log& log_;
  BlobStore& blob_store_;
  LogSpan span_;
  Phase phase_ = Phase::following;
  bool has_overflowed_ = false;
  std::deque<Entry> entries_;
  std::size_t bytes_ = 0;
  /// How many of the first entries have been read, and of how many it retains the blobs.
  std::size_t read_ = 0;
  std::size_t retained_ = 0;
  std::shared_ptr<std::function<void()>> watcher_ =
      std::make_shared<std::function<void()>>([this] { retain_dropped(); });
};

}  // namespace perdure::store
