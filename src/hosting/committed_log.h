#pragma once

#include <deque>
#include <functional>
#include <map>

#include "store/followed_shard.h"
#include "volumes/replicated/stamps.h"
#include "volumes/server_record.h"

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
  /// Trimmed records that this node's copy has yet to flush: those after `arrears_after`, through
  /// `trimmed`. A seeding would only add to the work of a disk that is already too slow.
  std::deque<Record> arrears;
  Stamp arrears_after;
  /// The blobs of those, by record.
  std::map<std::uint64_t, Hold> arrears_blobs;

  /// This node still has the records after this one.
  [[nodiscard]] Stamp forgotten() const { return arrears.empty() ? trimmed : arrears_after; }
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

  explicit CommittedLog(std::size_t arrears_bytes_max) : arrears_bytes_max_(arrears_bytes_max) {}

  /// Takes up what the store has settled and trimmed since the last call.
  void follow(const store::FollowedShard& shard, Instant now, const OnSummary& on_summary);
  /// This node's copy needs none of the volume's records through that one.
  void forget_arrears(VolumeId volume, std::uint64_t through) {
    forget_arrears(volumes_.at(volume), through);
  }

  /// Retired ones too.
  [[nodiscard]] const std::map<VolumeId, LoggedVolume>& volumes() const { return volumes_; }
  /// The conversions that were taken back, with what their copies had.
  [[nodiscard]] const std::map<VolumeId, Stamp>& reverted() const { return reverted_; }
  /// Null if it has none. It lasts until the next `follow`.
  [[nodiscard]] const LoggedVolume* find(VolumeId volume) const;
  [[nodiscard]] const std::deque<Summary>& summaries() const { return summaries_; }
  /// The volume's last record before the latest summary, through which its copies are to flush.
  [[nodiscard]] std::uint64_t summarized(VolumeId volume) const;
  /// Of all the volumes' records.
  [[nodiscard]] std::size_t size_bytes() const { return size_bytes_; }
  /// Empty unless it has met a record that it cannot read, and so reads no further.
  [[nodiscard]] const std::string& trouble() const { return trouble_; }

 private:
  void note(const volumes::Volume& volume);
  void add(const volumes::ServerRecordView& record, const store::Entry& entry);
  /// Without `shard`, no blob is kept for the arrears.
  void trim(LoggedVolume& logged, store::LogIndex through,
            const store::FollowedShard* shard = nullptr);
  void add_arrear(LoggedVolume& logged, const LoggedVolume::Record& record,
                  const store::FollowedShard* shard);
  void forget_arrears(LoggedVolume& logged, std::uint64_t through = UINT64_MAX);

  std::size_t arrears_bytes_max_;
  std::size_t arrears_bytes_ = 0;
  std::uint64_t era_ = 0;
  store::LogIndex base_;
  store::LogIndex read_;
  std::string trouble_;
  std::map<VolumeId, LoggedVolume> volumes_;
  std::map<VolumeId, Stamp> reverted_;
  std::deque<Summary> summaries_;
  std::size_t size_bytes_ = 0;
};

}  // namespace perdure::hosting
