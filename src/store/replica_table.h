#pragma once

#include <boost/container/flat_map.hpp>
#include <memory>
#include <ranges>
#include <vector>

#include "io/timer.h"
#include "store/log/replica.h"
#include "store/wal/wal.h"

namespace perdure::store {

/// A node's replicas, with lists of those that need each kind of attention. So neither a turn, a
/// tick nor a beat looks at one that has nothing to do.
class ReplicaTable {
 public:
  /// Which of a replica's two kinds of step is due.
  enum class Due : std::uint8_t { nothing, flow, step };

  /// `wake` asks for a `turn` soon.
  ReplicaTable(ReplicaContext& context, Wal& wal, io::Deferred& wake)
      : context_(context), wal_(wal), wake_(wake) {}

  Replica& add(SavedLog saved);
  [[nodiscard]] std::size_t size() const { return slots_.size(); }
  /// In order of shard.
  [[nodiscard]] auto all() const {
    return slots_ | std::views::transform(
                        [](const auto& entry) -> Replica& { return entry.second->replica; });
  }
  /// These give null if there is no such replica. `stir` also has it stepped in the next turn.
  [[nodiscard]] Replica* find(ShardId shard) const;
  Replica* stir(ShardId shard, Due due = Due::step);
  void stir_all();
  void on_blob_stored();

  /// It stays until the next `launch`.
  LogIndex append(ShardId shard, std::string_view payload, std::span<const BlobId> blobs);
  void launch();
  /// Steps those that are stirred or late, and at a beat those that have something for it.
  void turn();
  /// When a commit will be late, or Instant::max.
  [[nodiscard]] Instant deadline() const { return deadline_; }
  /// Follow it with a `turn`.
  void tick();

 private:
  /// Each flag says whether it is in the list of that name, so none is longer than the table.
  struct Slot {
    Slot(ReplicaContext& context, SavedLog saved) : replica(context, std::move(saved)) {}

    Due due = Due::nothing;
    bool is_unlaunched = false;
    bool is_committing = false;
    bool is_for_beat = false;
    bool is_awake = false;
    /// While it is committing: what Replica::deadline last said, or Instant::max.
    Instant deadline;
    Replica replica;
  };

  [[nodiscard]] Slot* slot_of(ShardId shard) const;
  void stir(Slot& slot, Due due);
  void advance(Slot& slot);
  void keep_awake(Slot& slot);
  void find_deadline();
  void review_peers();

  ReplicaContext& context_;
  Wal& wal_;
  io::Deferred& wake_;
  boost::container::flat_map<ShardId, std::unique_ptr<Slot>> slots_;
  /// Those with a step due, and those whose step is being taken.
  std::vector<Slot*> stirred_;
  std::vector<Slot*> advancing_;
  /// Owners with records that have yet to leave; and with some that will be late at a deadline.
  std::vector<Slot*> unlaunched_;
  std::vector<Slot*> committing_;
  Instant deadline_ = Instant::max();
  std::vector<Slot*> for_beat_;
  /// Those that get ticks: from any full step, until they say that they need none.
  std::vector<Slot*> awake_;
};

}  // namespace perdure::store
