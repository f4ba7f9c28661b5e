#pragma once

#include <deque>
#include <set>

#include "store/log/log.h"
#include "store/log/roster.h"
#include "store/store.h"
#include "store/timing.h"

namespace perdure::store {

class Tap;

/// One ballot's time as the writer of a shard, from a won election until it resigns.
class Tenure {
 public:
  /// Appends the ballot's empty opening entry, whose commit commits the adopted tail with it.
  Tenure(Log& log, Owner& owner, std::uint64_t& probe);

  /// Whether the Owner has been told.
  [[nodiscard]] bool owned() const { return owned_; }
  /// The Owner is taking up the log, for which it needs another `step` soon.
  [[nodiscard]] bool is_reading() const { return !is_read_; }
  [[nodiscard]] bool tail_committed() const { return committed_ >= opening_; }
  [[nodiscard]] std::uint64_t committed() const { return committed_; }

  /// As Store::is_congested.
  [[nodiscard]] bool is_congested() const { return uncommitted_bytes_ > uncommitted_bytes_max; }
  /// As of the last beat, an entry has waited long for its commit.
  [[nodiscard]] bool is_late() const { return timed_ticks_ >= 2 * lag_ticks; }
  /// For how long the entry that is being timed has waited, and whether that replica has it.
  [[nodiscard]] Ticks wait_ticks() const { return timed_ticks_; }
  [[nodiscard]] bool has_awaited(const Report& report) const {
    return report.head >= Position{ballot_, timed_};
  }

  LogIndex append(std::string_view payload, std::span<const BlobId> blobs);
  void trim(LogIndex keep_from);
  void forget(const std::vector<LogIndex>& records);
  void erase(LogIndex before) { erasures_.insert(before.value()); }
  void confirm(Task done);
  /// It is given all that is committed, from now on and for as long as it lasts.
  void add_tap(const std::shared_ptr<Tap>& tap);
  /// Forgets what is due, and returns it for the other members. That waits until all in touch have
  /// the log that far, so that any of them can go on alone if an operator says so.
  [[nodiscard]] std::optional<wire::Forget> forget_due(const Roster& roster);

  /// Whether the members in force were committed under this ballot, so that they may change again.
  [[nodiscard]] bool config_is_committed() const;
  void append_config(const ShardConfig& config);
  /// Takes the next step of a change of members, if it is due.
  void advance_change(const Roster& roster, const std::function<bool(NodeId)>& is_complete);
  /// Whether that replica is in touch, proven, able to write and close behind.
  [[nodiscard]] bool keeps_up(const Report* report) const;
  /// How far that replica has the log. All that are close behind its end count as equal.
  [[nodiscard]] Position progress_of(const Report* report) const;

  /// Counts the reports, and makes the calls that are due.
  void step(const Roster& roster);
  /// A blob that no replica supplies must not hold up the whole shard. It is still sought.
  void do_without_lost_blobs() { awaits_blobs_ = false; }
  /// Call it at each heartbeat for as long as it `needs_beats`.
  void on_beat();
  [[nodiscard]] bool needs_beats() const;

 private:
  struct Trim {
    std::uint64_t after_commit_of;
    std::uint64_t base;
  };

  struct Forgetting {
    std::uint64_t after_commit_of;
    std::uint64_t index;
  };

  struct Confirmation {
    std::uint64_t probe;
    Task done;
  };

  void put(Entry entry);
  [[nodiscard]] bool is_held();
  void commit_through(std::uint64_t index);
  void adopt(const Roster& roster);
  [[nodiscard]] bool read_some();
  void apply_trims();
  void run_confirmations(const Roster& roster);

  Log& log_;
  Owner& owner_;
  Ballot ballot_;
  /// The index of the ballot's first entry.
  std::uint64_t opening_;
  /// 0 until that entry is committed.
  std::uint64_t committed_ = 0;
  /// The weight of this ballot's entries after `committed_`.
  std::size_t uncommitted_bytes_ = 0;
  bool owned_ = false;
  /// The Adoption has had every record, and has digested them.
  bool is_read_ = false;
  bool awaits_blobs_ = true;
  /// What was committed at the last two multiples of `lag_ticks`, the earlier first. At first,
  /// the log that was adopted.
  std::array<Position, 2> lately_committed_;
  /// Where the log ended at those times.
  std::array<Position, 2> lately_appended_;
  /// The time since the last of those.
  Ticks lately_ticks_ = 0;
  /// The entry whose commit is being timed, and for how long it has waited.
  std::uint64_t timed_ = 0;
  Ticks timed_ticks_ = 0;

  /// Null once the shard is owned. It has been given the entries through `read_`.
  std::unique_ptr<Adoption> adoption_;
  std::uint64_t read_;

  /// The Owner's requests that wait for a commit, in order. There are no more than records.
  std::deque<Trim> trims_;
  std::deque<Forgetting> forgettings_;
  /// Those that wait for a quorum's echo. The probe outlasts the tenure, so that no old echo
  /// counts.
  std::deque<Confirmation> confirmations_;
  std::uint64_t& probe_;
  /// An erasure is asked for once the entries before one of these are trimmed.
  std::set<std::uint64_t> erasures_;
  std::vector<std::weak_ptr<Tap>> taps_;
};

}  // namespace perdure::store
