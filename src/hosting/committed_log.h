#pragma once

#include <deque>
#include <functional>
#include <map>

#include "store/followed_shard.h"
#include "volumes/replicated/stamps.h"

namespace perdure::hosting {

using volumes::Stamp;

/// A replicated volume, by the committed records of its shard.
struct LoggedVolume {
  struct Record {
    store::LogIndex index;
    Stamp stamp;
    /// With its blob.
    std::size_t size_bytes = 0;
    /// It shares its bytes with the store's.
    store::Entry entry;
  };

  volumes::Volume volume;
  /// The log has its server's records after this one.
  Stamp trimmed;
  std::deque<Record> records;
  std::size_t size_bytes = 0;

  [[nodiscard]] Stamp last() const { return records.empty() ? trimmed : records.back().stamp; }
};

/// What a member knows to be committed of its shard's replicated volumes.
class CommittedLog {
 public:
  /// A place where the log may come to begin.
  struct Summary {
    store::LogIndex index;
    Instant read_at;
    /// The index of each volume's last record before it.
    std::map<VolumeId, std::uint64_t> last;
  };
  using OnSummary = std::function<void(const volumes::Record&)>;

  /// Takes up what the store has settled and trimmed since the last call.
  void follow(const store::FollowedShard& shard, Instant now, const OnSummary& on_summary);

  /// Retired ones too.
  [[nodiscard]] const std::map<VolumeId, LoggedVolume>& volumes() const { return volumes_; }
  /// Null if it has none. It lasts until the next `follow`.
  [[nodiscard]] const LoggedVolume* find(VolumeId volume) const;
  [[nodiscard]] const std::deque<Summary>& summaries() const { return summaries_; }
  /// The volume's last record before the latest summary, through which its copies are to flush.
  [[nodiscard]] std::uint64_t summarized(VolumeId volume) const;
  /// Of all the volumes' records.
  [[nodiscard]] std::size_t size_bytes() const { return size_bytes_; }

 private:
  void note(const volumes::Volume& volume);
  void add(const volumes::ServerRecord& record, const store::Entry& entry);
  void trim(LoggedVolume& logged, store::LogIndex through);

  std::uint64_t era_ = 0;
  store::LogIndex base_;
  store::LogIndex read_;
  /// It has met a record that it cannot read, and reads no further.
  bool is_stuck_ = false;
  std::map<VolumeId, LoggedVolume> volumes_;
  std::deque<Summary> summaries_;
  std::size_t size_bytes_ = 0;
};

}  // namespace perdure::hosting
