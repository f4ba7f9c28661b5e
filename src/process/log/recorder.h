#pragma once

#include <functional>
#include <vector>

#include "base/caller_patience.h"
#include "base/fifo.h"
#include "io/timer.h"
#include "process/history/history.h"
#include "process/log/mark.h"

namespace perdure::process {

/// Writes a life's entries to its shard's log, in batches, and says how far they are committed.
///
/// Entries stay here until something waits for them, since work that nobody has seen may vanish.
/// After an event that no replay can repeat, the log is no use up to the next checkpoint. Entries
/// before that checkpoint are then dropped, and those after it held until it has been appended.
/// The same follows a batch that is too large for a record, or that the disks have no room for,
/// since a checkpoint can wait for room.
class Recorder {
 public:
  struct Events {
    std::function<void(Mark)> on_committed;
    /// Only a checkpoint can commit what is waited for.
    std::function<void()> need_checkpoint;
  };

  /// Where a checkpoint falls among the entries.
  struct Cut {
    std::uint64_t next_batch = 0;
    Mark mark;
  };

  Recorder(io::Loop& loop, History& history, Events events)
      : loop_(loop), history_(history), events_(std::move(events)) {}
  ~Recorder();

  [[nodiscard]] Mark mark() const { return mark_; }
  /// Recorded since the last cut.
  [[nodiscard]] std::size_t bytes_since_cut() const { return bytes_since_cut_; }
  /// Entries are waiting for the checkpoint that was last cut.
  [[nodiscard]] bool is_holding() const { return is_holding_; }
  /// Entries are being dropped, so a resume would go back to the last checkpoint.
  [[nodiscard]] bool is_broken() const { return is_broken_; }
  /// The program should wait for the log to catch up.
  [[nodiscard]] bool is_congested() const;
  /// It stays congested until a checkpoint is taken.
  [[nodiscard]] bool needs_cut() const;

  [[nodiscard]] bool was_hurried_lately() const {
    return hurried_at_ && loop_.turn_time() - *hurried_at_ < std::chrono::minutes(2);
  }

  /// It has entries that `flush` would send.
  [[nodiscard]] bool has_unflushed() const { return !open_.batch.bytes().empty(); }

  void record(const Entry& entry);
  /// Has everything recorded so far committed as soon as can be.
  void hurry() {
    hurried_at_ = loop_.turn_time();
    hurry_.schedule();
  }
  /// The same, but behind the batch in flight, so that a chatty program fills its batches.
  void hurry_gently();
  /// Sends what has been recorded to the log, where that takes no checkpoint.
  void flush();

  /// Until `resume`, a hurry waits. A step whose host process has died may record what no replay
  /// would, and only its end shows that.
  void pause() { is_paused_ = true; }
  void resume();

  void break_replay();
  /// Drops what has not gone to the log, and all that is recorded from now on.
  void abandon() { is_broken_ = true; }
  /// One at a time: each is followed by `on_checkpoint_appended`, or by the end of the life.
  Cut cut();
  void on_checkpoint_appended(Cut cut, LogIndex index);

 private:
  /// Entries that have yet to go to the log.
  struct Pending {
    EncodedBatch batch;
    /// That of the last.
    Mark mark;
  };
  /// A batch or a checkpoint that has been appended, and is not yet committed.
  struct InFlight {
    Mark mark;
    std::size_t bytes = 0;
  };

  /// False if it was dropped.
  bool append(Pending pending);
  void await(LogIndex index, InFlight record);
  void on_committed();
  void on_hurry();

  io::Loop& loop_;
  History& history_;
  Mark mark_;
  Pending open_;
  /// In the log's order.
  Fifo<InFlight, 2> in_flight_;
  std::size_t bytes_since_cut_ = 0;
  /// Of the batches that are held or in flight.
  std::size_t uncommitted_bytes_ = 0;
  Instant committed_at_ = loop_.turn_time();
  CallerPatience patience_;
  std::optional<Instant> hurried_at_;
  /// Entries are dropped until the next cut.
  bool is_broken_ = false;
  bool is_holding_ = false;
  /// Something waits, gently, for entries that are still here.
  bool hurry_at_commit_ = false;
  bool is_paused_ = false;
  bool hurry_at_resume_ = false;
  io::Deferred hurry_{loop_, [this] { on_hurry(); }};
  Events events_;
  /// Batches that wait for the checkpoint that was last cut.
  std::vector<Pending> held_;
  Lifetime lifetime_;
};

}  // namespace perdure::process
