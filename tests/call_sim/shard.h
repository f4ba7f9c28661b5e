#pragma once

#include <deque>

#include "io/loop.h"
#include "process/history/shard_log.h"
#include "tests/call_sim/fake_kernel.h"
#include "tests/process/memory_shard.h"
#include "tests/store/whole_log_owner.h"

namespace perdure::call_sim {

/// A shard with one process, as store.h promises it: only the highest ballot commits, and its
/// successor finds everything committed, and a prefix of the rest.
struct Shard : ProcessModel {
  struct Entry {
    std::string payload;
    std::vector<BlobId> blobs;
    bool is_forgotten = false;
  };

  Shard(std::size_t number, Record& record);

  /// What a replica may have, which is a little behind or ahead of the commit.
  [[nodiscard]] std::vector<store::Record> peek(io::Loop& chance) const;
  /// Raises the ballot, and gives what its owner finds. All else is dropped.
  std::vector<store::Record> pass_on(io::Loop& chance);

  Ballot ballot{1};
  /// The first has the index 1.
  std::vector<Entry> log;
  std::size_t committed = 0;
  std::size_t trimmed = 0;
  /// Until then its owner cannot reach a quorum.
  Instant stalled_until;
  std::map<BlobId, std::string> blobs;

  /// The most checkpoints that an owner has reported.
  std::uint64_t reported_checkpoints = 0;
};

/// One ballot's way to a Shard. Until `begin` it may only read.
class Writer final : public testing::MemoryShard {
 public:
  Writer(io::Loop& loop, Shard& shard, std::function<void(store::LogIndex)> on_committed)
      : loop_(loop), shard_(shard), on_committed_(std::move(on_committed)) {}

  void begin() {
    ballot_ = shard_.ballot;
    appended_ = store::LogIndex{shard_.log.size()};
  }
  [[nodiscard]] bool is_current() const { return ballot_ == shard_.ballot; }

  store::LogIndex append(ShardId, std::string_view payload, std::span<const BlobId> blobs) override;
  void trim(ShardId, store::LogIndex keep_from) override;
  void forget(ShardId, const std::vector<store::LogIndex>& records) override;
  Hold put_blob(ShardId, BlobId id, std::shared_ptr<const std::string> bytes, store::PutHints,
                Task done) override;
  void confirm(ShardId, Task done) override;
  Result<std::string> read_blob(BlobId id) override;

 private:
  Duration delay();
  void commit_soon();
  void after_commit(Task change);

  io::Loop& loop_;
  Shard& shard_;
  Ballot ballot_;
  store::LogIndex appended_;
  std::function<void(store::LogIndex)> on_committed_;
  /// Trims and forgettings, with the commit that each waits for.
  std::deque<std::pair<store::LogIndex, Task>> changes_;
  Hold commit_;
  std::deque<Hold> confirmations_;
};

}  // namespace perdure::call_sim
