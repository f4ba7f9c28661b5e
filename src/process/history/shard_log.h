#pragma once

#include <deque>
#include <vector>

#include "process/history/farewells.h"
#include "process/history/record.pb.h"
#include "process/history/retention_clock.h"
#include "process/history/shard_room.h"
#include "store/store.h"

namespace perdure::process {

using store::LogIndex;

inline constexpr std::uint32_t record_version = 4;

/// A shard's log as its owner writes it, for the length of one ballot.
class ShardLog {
 public:
  ShardLog(store::Store& store, ShardId shard, Ballot ballot, LogIndex committed)
      : store_(store),
        shard_(shard),
        ballot_(ballot),
        appended_(committed),
        committed_(committed) {}

  /// For one that was made with no ballot, and so could append nothing.
  void begin(Ballot ballot, LogIndex committed);

  [[nodiscard]] store::Store& store() const { return store_; }
  [[nodiscard]] ShardId shard() const { return shard_; }
  [[nodiscard]] Ballot ballot() const { return ballot_; }
  [[nodiscard]] LogIndex appended() const { return appended_; }
  [[nodiscard]] LogIndex committed() const { return committed_; }

  [[nodiscard]] ShardRoom& room() { return room_; }

  [[nodiscard]] bool is_committed() const { return committed_ >= appended_; }
  [[nodiscard]] bool is_congested() const { return store_.is_congested(shard_); }
  /// So a damaged blob may yet be repaired.
  [[nodiscard]] bool has_other_replicas() const;

  [[nodiscard]] RetentionClock& clock() { return clock_; }
  /// Called a few times a second. Now and then it appends a record only to save the clock.
  void keep_clock(Instant now);

  [[nodiscard]] Farewells& farewells() { return farewells_; }

  /// The latest History::asked_at of any process that has gone. It outlasts trims and owners.
  [[nodiscard]] LogIndex gone_through() const { return gone_through_; }
  /// Call it before the trim that drops the process.
  void note_gone(LogIndex asked_at);

  LogIndex append(Record& record, const std::vector<BlobId>& blobs);
  /// The same for one that is encoded already, with its version.
  LogIndex append(std::string&& record, const std::vector<BlobId>& blobs);
  /// As the store's, but `gone_through` is kept.
  void forget(const std::vector<LogIndex>& records);
  void trim(LogIndex keep_from);

  /// Runs `done` once the log is committed through `index`, which must not be yet. Store::hurry
  /// explains `patience`.
  void when_committed(LogIndex index, Task done, Duration patience = {});
  /// Runs `done` once everything appended is committed and a quorum still follows this owner, so
  /// that what was known at this call may be shown outside.
  void when_confirmed(Task done);

  void on_committed(LogIndex through);

 private:
  struct Waiter {
    LogIndex index;
    Task done;
  };

  void summarise(LogIndex keep_from);

  store::Store& store_;
  ShardId shard_;
  Ballot ballot_;
  LogIndex appended_;
  LogIndex committed_;
  LogIndex summary_;
  LogIndex gone_through_;
  /// The latest summary has that.
  bool is_gone_summarised_ = true;
  Farewells farewells_;
  RetentionClock clock_;
  ShardRoom room_{store_, shard_};
  /// In order of index.
  std::deque<Waiter> waiting_;
  Lifetime lifetime_;
};

}  // namespace perdure::process
