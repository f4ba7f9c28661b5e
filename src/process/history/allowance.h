#pragma once

#include <list>
#include <map>
#include <optional>

#include "process/history/shard_log.h"

namespace perdure::process {

class Checkpoint;

/// Keeps one process within its share of its shard's disks (ShardRoom::affords). Past that its
/// blobs wait here and its program is held, until there is room again. It sees no error, and loses
/// nothing.
///
/// The size that it has reached within its share stays *reserved* for it. When others take the room
/// it may still replace its checkpoints, and only growth past that size waits. Both count only live
/// bytes, since an image's dead pages come and go.
class Allowance {
 public:
  explicit Allowance(ShardLog& log) : log_(log) {}
  ~Allowance() { lifetime_.renew(); }

  /// Its latest base names these blobs.
  void on_base(std::span<const BlobId> blobs);
  /// That base has this checkpoint. It holds those of its shortcuts that this node has.
  void keep_shortcuts_of(const Checkpoint& checkpoint);
  /// Shortcuts count for no share, since none is made while room is tight.
  Hold keep_shortcut(BlobId id, store::Bytes bytes);
  /// Its life has recorded so much since its last checkpoint began, logged yet or not.
  void on_recorded(std::uint64_t bytes);
  /// Its output and journals keep `bytes` as its life has them, and `logged_bytes` as its log does.
  void on_streams(std::uint64_t bytes, std::uint64_t logged_bytes);
  void on_life_ended() {
    unlogged_bytes_ = unlogged_cut_bytes_ = 0;
    flood_ = {};
  }
  /// As the store's, once the process can afford it.
  Hold put_blob(BlobId id, store::Bytes bytes, store::PutHints hints, Task done);

  /// All the blobs of its next checkpoint have been put, and that will name these. `live_parts` is
  /// as in its Snapshot. The Hold lasts until the checkpoint is appended or given up.
  Hold on_packed(std::span<const BlobId> blobs, const std::map<BlobId, double>& live_parts);
  /// They are all stored.
  void on_stored();

  /// Of blobs, not counting those that it no longer needs.
  [[nodiscard]] std::uint64_t held_bytes() const { return named_bytes_ + put_bytes_; }
  /// Whether it may go on, with `log_bytes` logged since its checkpoint.
  [[nodiscard]] bool has_room(std::uint64_t log_bytes) const;
  /// Whether the log can take a batch of this size now.
  [[nodiscard]] bool admits_batch(std::uint64_t bytes) const;
  /// Otherwise it has recorded too much of late, and must wait for a later `tick`.
  [[nodiscard]] bool has_credit() const;
  /// A blob will not be stored until there is more room.
  [[nodiscard]] bool is_blocked() const;

  /// Follows each ShardRoom::refresh.
  void tick();

 private:
  struct Put {
    BlobId id;
    /// Null once the store has it.
    store::Bytes bytes;
    std::size_t size = 0;
    store::PutHints hints;
    Task done;
    Hold unstored;
    Hold hold;
    std::optional<std::uint64_t> turn;
  };

  bool try_start(Put& put);
  void start_waiting();
  /// How far its newest checkpoint, stored yet or not, is past its reservation.
  [[nodiscard]] std::uint64_t growth() const;
  [[nodiscard]] bool is_short() const { return waiting_ > 0 && is_short_; }

  ShardLog& log_;
  std::uint64_t named_bytes_ = 0;
  std::uint64_t put_bytes_ = 0;
  /// Of the puts that have yet to start.
  std::uint64_t waiting_bytes_ = 0;
  /// The live bytes of its last checkpoint, and of its next once that is packed.
  std::uint64_t live_bytes_ = 0;
  std::optional<std::uint64_t> next_bytes_;
  /// Nothing until its first base.
  std::optional<std::uint64_t> reserved_bytes_;
  /// Its latest put was past its share, and started only because it is steady.
  bool is_past_share_ = false;
  std::uint64_t recorded_bytes_ = 0;
  /// Those that the ticks have yet to forgive.
  std::uint64_t recent_bytes_ = 0;
  /// The least that its streams have kept since the room became tight.
  std::uint64_t settled_bytes_ = UINT64_MAX;
  std::uint64_t grown_bytes_ = 0;
  Hold flood_;
  std::vector<Hold> shortcuts_;
  std::uint64_t unlogged_bytes_ = 0;
  /// Cut off its streams, and freed by the checkpoint that logs this. So they do not hold that up.
  std::uint64_t unlogged_cut_bytes_ = 0;
  std::size_t waiting_ = 0;
  /// The first that waits lacks room, and not just its turn.
  bool is_short_ = false;
  Lifetime lifetime_;
  std::list<Put> puts_;
};

}  // namespace perdure::process
