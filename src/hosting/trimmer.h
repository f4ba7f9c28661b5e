#pragma once

#include "hosting/shard_copies.h"
#include "store/log/config.h"
#include "volumes/volume_log.h"

namespace perdure::hosting {

/// When a shard's next summary is due. Each shard keeps to its own point of the period, or a site
/// that starts at once would flush all its copies at once ever after.
[[nodiscard]] Instant summary_due(ShardId shard, Instant last, Duration period);

/// Keeps an owner's log short. It appends summaries, at which the members flush their copies, and
/// trims the log to one that enough of them have reached. models/copies.pml has the rules.
class Trimmer {
 public:
  Trimmer(Facilities& facilities, const ShardCopies& copies, volumes::VolumeLog& log)
      : facilities_(facilities),
        copies_(copies),
        log_(log),
        summarized_at_(facilities.loop.now()) {}

  /// What is left beyond it is for processes, and for the records that free space.
  [[nodiscard]] volumes::Room room() const;
  /// The back-pressure on that volume's server.
  [[nodiscard]] bool has_room_for(VolumeId volume) const;
  void on_appended(std::size_t size_bytes);
  [[nodiscard]] std::uint64_t all_appended_bytes() const { return all_appended_bytes_; }
  [[nodiscard]] std::uint64_t flush_through(VolumeId volume) const {
    return copies_.log().summarized(volume);
  }

  /// Returns whether it needs another call soon, even if nothing happens.
  [[nodiscard]] bool tend();

 private:
  using Summary = CommittedLog::Summary;

  /// Of a node's room, what no volume grows into.
  [[nodiscard]] std::uint64_t kept_bytes() const;
  /// How much the volumes may grow, on a quorum.
  [[nodiscard]] std::uint64_t room_bytes() const;
  /// The copies have yet to take the log, so that must stay a small part of the room.
  [[nodiscard]] bool is_short_of_room() const;
  /// The log is so short that a trim may wait for any copy.
  [[nodiscard]] bool can_afford_to_wait() const;
  [[nodiscard]] bool awaits_own_flush(VolumeId volume) const;
  void summarize();
  [[nodiscard]] bool may_trim_to(const Summary& summary) const;
  /// Whether that set could lose any two disks, and still have the record.
  [[nodiscard]] bool is_safe_with(const store::DecidingSet& set, VolumeId volume,
                                  std::uint64_t index) const;
  [[nodiscard]] bool waits_for(NodeId node, VolumeId volume, const Summary& summary) const;

  Facilities& facilities_;
  const ShardCopies& copies_;
  volumes::VolumeLog& log_;
  /// Its last summary, and what has been appended since. The store trims only to this ballot's.
  store::LogIndex summary_;
  Instant summarized_at_;
  std::size_t appended_bytes_ = 0;
  std::uint64_t all_appended_bytes_ = 0;
  store::LogIndex trimmed_to_;
};

}  // namespace perdure::hosting
