#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "base/time.h"
#include "calls/client.h"
#include "process/history/allowance.h"
#include "process/history/encoded_batch.h"
#include "process/history/shard_log.h"
#include "process/history/streams.h"

namespace perdure::process {

/// So many nonces tell a repeat of a command's signal.
inline constexpr int signals_remembered = 256;

/// Where CLOCK_MONOTONIC starts. Programs take a reading of zero to mean "never".
inline constexpr Duration first_running_time = 1000s;

/// Of a process that has yet to run.
[[nodiscard]] Base first_base(const outside::Spec& spec);

/// All that a shard's log says of one process, kept in step with what is appended. The newest part
/// may not be committed yet, so confirm it before showing it outside.
class History {
 public:
  struct LoggedBatch {
    LogIndex index;
    EncodedBatch batch;
  };

  /// What a HistoryReader finds of a process. The streams are as its batches leave them.
  struct Saved {
    ProcessId id;
    Base base;
    LogIndex base_index;
    std::vector<LoggedBatch> batches;
    Streams streams;
  };

  /// Appends a new process's first record.
  static std::unique_ptr<History> create(ShardLog& log, ProcessId id, Base base);
  static std::unique_ptr<History> load(ShardLog& log, Saved saved);

  [[nodiscard]] ShardLog& log() const { return log_; }
  [[nodiscard]] Allowance& allowance() { return allowance_; }
  [[nodiscard]] ProcessId id() const { return id_; }
  [[nodiscard]] calls::Caller caller() const {
    return {id_, spec().name(), log_.shard(), log_.ballot()};
  }
  [[nodiscard]] const outside::Spec& spec() const { return base_.spec(); }
  [[nodiscard]] std::uint64_t generation() const { return base_.generation(); }
  [[nodiscard]] const Standing& standing() const { return base_.standing(); }
  [[nodiscard]] const Checkpoint& checkpoint() const { return base_.checkpoint(); }
  [[nodiscard]] LogIndex asked_at() const { return LogIndex{base_.asked_at()}; }
  [[nodiscard]] bool is_outdated() const { return base_.is_outdated(); }
  /// The nonces of signals that the programs before it have had.
  [[nodiscard]] const auto& earlier_signals() const { return base_.earlier_signals(); }
  [[nodiscard]] const Launch& launch() const { return base_.launch(); }
  [[nodiscard]] const Upgrade& upgrade() const { return base_.upgrade(); }
  [[nodiscard]] bool is_at(Upgrade::Stage stage) const { return upgrade().stage() == stage; }
  [[nodiscard]] const outside::Retention& retention() const { return base_.retention(); }
  /// Until a program has passed its watch under its limits, this keeps what the old ones would too.
  [[nodiscard]] outside::Retention retention_in_force() const;
  /// Those of its limits that `retain` has set.
  [[nodiscard]] outside::Retention commanded_retention() const;
  [[nodiscard]] bool has_retention() const { return base_.has_retention(); }
  [[nodiscard]] bool has_earlier_retention() const { return base_.has_earlier_retention(); }
  [[nodiscard]] std::uint64_t memory_bytes_max() const {
    return base_.has_memory_bytes_max() ? base_.memory_bytes_max() : spec().memory_bytes_max();
  }
  [[nodiscard]] std::uint64_t trial_disk_bytes_max() const { return base_.trial_disk_bytes_max(); }
  [[nodiscard]] bool is_successor() const { return !base_.origin().empty(); }
  [[nodiscard]] std::uint64_t restarts() const { return base_.restarts(); }
  [[nodiscard]] std::uint32_t failures_in_a_row() const { return base_.failures_in_a_row(); }
  [[nodiscard]] bool is_killed() const { return base_.is_killed(); }
  /// It is saved with the next base.
  void mark_killed() { base_.set_is_killed(true); }
  /// Its log still has the files that `perdure run` uploaded.
  [[nodiscard]] bool has_its_program() const;
  /// The same across upgrades and restarts.
  [[nodiscard]] std::string origin() const;
  /// The same for as long as its output goes on.
  [[nodiscard]] std::string output_origin() const;
  /// Those after the checkpoint, whose numbers follow from its `next_batch`.
  [[nodiscard]] const std::vector<LoggedBatch>& batches() const { return batches_; }
  [[nodiscard]] std::uint64_t next_batch() const {
    return checkpoint().next_batch() + batches_.size();
  }
  [[nodiscard]] std::size_t batch_bytes() const { return batch_bytes_; }
  [[nodiscard]] const Streams& streams() const { return streams_; }
  /// Those that `streams` has had, and that the next life must make once it has replayed the log.
  [[nodiscard]] const Cuts& cuts() const { return base_.cuts(); }
  /// It fell asleep at its checkpoint, and nothing has happened since but resumes and marks.
  [[nodiscard]] bool is_asleep() const;
  /// It has slept lately, so a restore brings back only the pages that it touches.
  [[nodiscard]] bool pages_on_demand() const {
    return checkpoint().has_asleep_bytes() || checkpoint().is_mostly_absent();
  }
  /// The memory that a resume needs, or the start of a program that replaces another.
  [[nodiscard]] std::uint64_t bytes_to_resume() const {
    return is_asleep() ? checkpoint().asleep_bytes() : checkpoint().resident_bytes();
  }
  /// Running time has reached at least this.
  [[nodiscard]] Duration ticked() const { return Duration(base_.running_ns()); }
  /// For a successor that starts at this time: how long the programs before it did not run.
  [[nodiscard]] Duration earlier_away(Duration wall) const;
  /// The earliest record that it still needs.
  [[nodiscard]] LogIndex oldest() const;
  [[nodiscard]] LogIndex newest() const {
    return std::max(base_index_, batches_.empty() ? LogIndex{} : batches_.back().index);
  }

  /// About what `carry_forward` would write.
  [[nodiscard]] std::size_t logged_bytes() const { return base_.ByteSizeLong() + batch_bytes_; }
  /// Its checkpoint names chunks of a stream that later batches have cut off. The next base will
  /// not.
  [[nodiscard]] bool names_cut_chunks() const;

  /// The streams and servers as the log has them, with no image: what is left of a process that
  /// ends without running again.
  [[nodiscard]] Checkpoint remains() const;

  /// The same with its batches still to be applied, so that it needs no new blobs. With
  /// `keeps_image`, it also has what a replay needs.
  [[nodiscard]] Checkpoint unsealed_remains(bool keeps_image) const;
  /// It has ended, but its image and log are kept until its leftovers have been packed.
  [[nodiscard]] bool is_unpacked() const { return checkpoint().has_unpacked(); }
  /// Of one that `is_unpacked`: a copy for a rehearsal, to which nothing may be appended.
  [[nodiscard]] std::unique_ptr<History> before_its_end(bool with_batches) const;
  /// Of one that `is_unpacked`: its replay may read pages that a server drops at the farewell.
  [[nodiscard]] bool may_replay_from_servers() const;

  /// Of a process that takes its name, and the limits that commands have set, but nothing else.
  [[nodiscard]] Base first_base_with_limits(const outside::Spec& spec) const;
  /// The first record of the process that takes over from one that has REACHED its upgrade point.
  [[nodiscard]] Base successor() const;
  /// The first record of the process that runs the program of an ended one again.
  [[nodiscard]] Base restarted() const { return restarted(spec()); }
  /// The same with another program, whose files are on a quorum.
  [[nodiscard]] Base restarted(const outside::Spec& spec) const;

  /// That process takes this one's place, and is expected to need as much memory.
  void pass_size_to(Base& next) const {
    next.mutable_checkpoint()->set_resident_bytes(checkpoint().resident_bytes());
  }

  /// Takes what `later` has, if that has the same base and goes on from the same batches. A replay
  /// that is under way then goes on too. Otherwise it changes neither.
  [[nodiscard]] bool extend_to(History& later);

  /// `listener` is called inside each later append.
  void on_append(std::function<void()> listener) { on_append_ = std::move(listener); }

  [[nodiscard]] static bool fits_in_a_record(const EncodedBatch& batch);
  LogIndex append(EncodedBatch batch);
  LogIndex append(const Batch& batch) { return append(EncodedBatch(batch)); }
  /// The checkpoint's new blobs are on a quorum. Of a purged process only the name is kept.
  LogIndex append(Checkpoint checkpoint, Standing standing);
  LogIndex append(Standing standing) { return append(checkpoint(), std::move(standing)); }
  /// Sets the limits that `change` has. False if that changes nothing.
  bool retain(const outside::Retention& change);
  /// Its program has passed a watch, so its own limits apply. False if they did already.
  bool drop_earlier_retention();
  /// Applies expiries to one that has no life, and leaves its log as a replay needs it.
  LogIndex cut(const std::vector<Entry>& expiries);
  /// A fleet adopts it.
  LogIndex join_fleet(std::uint64_t fleet);
  LogIndex append(const Launch& launch);
  LogIndex mark_outdated();
  /// With the memory that it still holds.
  LogIndex mark_asleep(std::uint64_t bytes);
  /// With the memory that it has come to hold since its checkpoint.
  LogIndex note_weight(std::uint64_t bytes);
  /// False if a command has set that limit already.
  bool limit_memory(std::uint64_t bytes);
  /// The files of a new spec are on a quorum.
  LogIndex append(Upgrade upgrade);
  /// Takes the name and the streams back from a successor that has ended.
  LogIndex take_back(const History& successor, std::string failure);
  void on_tick(Duration running);
  /// Appends it all again, so that the log before it can be trimmed.
  void carry_forward();
  /// The same, and gives up whatever other batches the log has of it.
  void close_gap();

 private:
  History(ShardLog& log, Saved saved);

  /// Those that commands have set, and the mark of a fleet that has adopted it.
  void pass_on_limits(Base& other) const;
  /// What an upgrade and a restart both pass on.
  [[nodiscard]] Base next_base(const outside::Spec& spec) const;
  void drop_cut_chunks();
  /// True if it has had to shorten one.
  bool follow_cuts();
  void write_base();
  LogIndex write_batch(std::uint64_t number, const EncodedBatch& batch,
                       const std::vector<BlobId>& blobs);
  void add(LoggedBatch logged);
  void apply(const Batch& batch);

  ShardLog& log_;
  ProcessId id_;
  Base base_;
  LogIndex base_index_;
  std::vector<LoggedBatch> batches_;
  std::size_t batch_bytes_ = 0;
  Streams streams_;
  Allowance allowance_{log_};
  std::function<void()> on_append_ = [] {};
};

/// All that it names: its image, pages, streams and pinned files.
[[nodiscard]] std::vector<BlobId> blobs_of(const Checkpoint& checkpoint);

}  // namespace perdure::process
