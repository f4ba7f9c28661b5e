#pragma once

#include <map>
#include <optional>
#include <vector>

#include "process/history/history.h"
#include "process/history/notes.h"

namespace perdure::process {

/// Finds every process in a log that is being adopted. No call does more than a bounded piece of
/// the work, so that a long log does not hold up the loop.
class HistoryReader {
 public:
  /// Give it each record, in order.
  void read(LogIndex index, std::string_view payload);
  /// Then call this until it says that it is done.
  [[nodiscard]] bool digest();

  [[nodiscard]] LogIndex last_index() const { return last_index_; }
  /// The latest reading of the shard's RetentionClock that it has met, if any.
  [[nodiscard]] std::optional<Duration> clock() const;
  [[nodiscard]] Notes::Saved take_notes() { return std::move(notes_); }
  /// And then this, once. It also gives `log` its clock.
  ///
  /// A replica that is catching up lacks the records that were forgotten meanwhile. So after an
  /// accepted loss, a history ends at its first gap. Otherwise a gap is an error.
  [[nodiscard]] Result<std::vector<std::unique_ptr<History>>> finish(ShardLog& log);

  /// For a log that still grows, in place of `digest` and the rest: the processes that it has had
  /// records of since the last call. Their streams are left as their checkpoints have them.
  [[nodiscard]] Result<std::vector<std::unique_ptr<History>>> copy_changed(ShardLog& log);

 private:
  /// The latest of everything that the log holds for one process.
  struct Gathered {
    std::optional<Base> base;
    LogIndex base_index;
    /// By number.
    std::map<std::uint64_t, History::LoggedBatch> batches;
    Duration ticked{};
    bool has_changed = false;
  };

  void follow(const Tick& tick);
  /// Gives them the running times that the latest Tick implies.
  void end_followers();
  Result<> gather(LogIndex index, std::string_view payload);
  /// Takes one step with the first that is gathered, and returns how many bytes that looked at.
  Result<std::size_t> digest_next();

  /// Once it has failed, nothing more is done.
  Result<> outcome_;
  LogIndex last_index_;
  std::int64_t clock_s_ = 0;
  LogIndex gone_through_;
  Notes::Saved notes_;
  /// Of the latest Tick that had them.
  std::uint64_t owner_ = 0;
  Duration owners_clock_{};
  /// The sleepers that follow that clock, each with its running time less the clock's.
  std::map<ProcessId, Duration> followers_;
  /// Processes move from one to the other. The last to arrive may still lack batches.
  std::map<ProcessId, Gathered> gathered_;
  std::vector<History::Saved> digested_;
  /// The places there of those that have a gap.
  std::vector<std::size_t> gapped_;
};

}  // namespace perdure::process
