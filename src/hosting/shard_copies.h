#pragma once

#include <map>

#include "hosting/copy_reports.h"
#include "hosting/standby.h"

namespace perdure::hosting {

/// This node's copies of one shard's volumes, and what it knows of the other members'.
class ShardCopies {
 public:
  /// `on_change` asks for a `tend`.
  ShardCopies(Facilities& facilities, store::FollowedShard shard, std::function<void()> on_change)
      : facilities_(facilities), shard_(shard), on_change_(std::move(on_change)) {}

  [[nodiscard]] store::FollowedShard shard() const { return shard_; }
  [[nodiscard]] const CommittedLog& log() const { return log_; }
  [[nodiscard]] const CopyReports& reports() const;
  /// As of the last `tend`.
  [[nodiscard]] bool quorum_lacks_inodes() const { return quorum_lacks_inodes_; }
  /// Null unless the committed log has the volume, and it is not retired.
  [[nodiscard]] Standby* standby_of(VolumeId volume);
  /// The part of it that every member knows.
  [[nodiscard]] volumes::VolumeStatus describe(const volumes::Volume& volume) const;

  /// For a shard that the node had at its start. Its standbys stay closed until they are awaited,
  /// or have their turn (opening_turns.h).
  void open_in_turn() { opens_in_turn_ = true; }
  /// Reads what has been committed. Returns whether a `tend` may have something to do.
  bool follow();
  /// Sets the standbys to work, and tells the other members how they are.
  void tend();
  /// A server keeps crashing on this node, which then counts as failing for a while.
  void note_crashes();
  /// These two are as in Standby.
  void flush(bool is_expected);
  void finish();
  /// The owner means to hand the shard to this node, or no longer does. It gets its answer once the
  /// copies have flushed all that it asks about, and servers could be launched at once.
  void set_question(const std::optional<store::HeirQuestion>& question);
  [[nodiscard]] bool owes_answer() const { return inheritance_ && !inheritance_->is_answered; }

 private:
  struct Inheritance {
    store::HeirQuestion question;
    /// The record that each copy is to flush. They are known once the question's are committed.
    std::optional<std::map<VolumeId, std::uint64_t>> marks = {};
    bool is_answered = false;
  };

  [[nodiscard]] bool is_needed(VolumeId volume) const;
  [[nodiscard]] std::vector<io::Address> sources_of(VolumeId volume) const;
  [[nodiscard]] kit::copies::Peers peers_of(VolumeId volume) const;
  void count_inodes();
  void compare(VolumeId volume, Standby& standby) const;
  /// This node's, among the members. A shard goes back to the first as soon as it can.
  [[nodiscard]] std::ptrdiff_t place() const;
  /// A server, a trim or another member's seeding may soon wait for the standbys.
  [[nodiscard]] bool are_awaited() const;
  /// As in Standby::allow_spool.
  [[nodiscard]] std::size_t spool_bytes_max() const;
  [[nodiscard]] bool must_yield();
  void stop_yielding();
  void publish();
  void answer_if_ready();
  void sweep();

  Facilities& facilities_;
  store::FollowedShard shard_;
  std::function<void()> on_change_;
  CommittedLog log_{facilities_.limits.untrimmed_bytes_max};
  /// A cache of the store's notes.
  mutable CopyReports reports_;
  std::map<VolumeId, Standby> standbys_;
  std::optional<Inheritance> inheritance_;
  /// As of the last sweep: whether the node had been removed, and how many volumes were retired.
  std::pair<bool, std::size_t> swept_;
  std::map<VolumeId, Stamp> swept_reverted_;
  /// No copy is opened while one may be erased.
  bool is_sweeping_ = false;
  bool lacks_inodes_ = false;
  bool quorum_lacks_inodes_ = false;
  bool is_counting_inodes_ = false;
  Instant next_count_;
  io::Timer recount_{facilities_.loop, [this] { on_change_(); }};
  /// After a sweep has failed.
  bool is_sweep_due_ = false;
  io::Timer next_sweep_{facilities_.loop, [this] {
                          is_sweep_due_ = true;
                          on_change_();
                        }};
  /// False once the standbys have begun.
  bool opens_in_turn_ = false;
  Hold turn_;
  io::Timer has_crashed_{facilities_.loop, [this] { on_change_(); }};
};

}  // namespace perdure::hosting
