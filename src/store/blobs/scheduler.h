#pragma once

#include <array>

#include "store/blobs/put_queue.h"
#include "store/blobs/send_queue.h"
#include "store/blobs/write_pace.h"
#include "store/blobs/write_queue.h"
#include "store/timing.h"

namespace perdure::store {

/// Decides when each blob may use this node's links and its disk. A blob passes four gates in
/// order: its turn for the disks' room, its turn to begin, each chunk's turn on the loop, and its
/// place in a batch of writes. The log and calls pass none, and go first.
class Scheduler {
 public:
  struct Events {
    /// Asks for a `step` soon.
    std::function<void()> wake;
    /// A rest of the disk has ended, so `take_batch` may have one again.
    std::function<void()> on_rested;
  };
  Scheduler(io::Loop& loop, const Events& events);

  // Room. Turns come in order, so that the nodes together cannot use it up before they have heard
  // how much is left. With gigabytes of it, none waits.

  [[nodiscard]] std::uint64_t take_turn(std::uint64_t bytes, std::uint64_t room_bytes);
  [[nodiscard]] bool has_come(std::uint64_t turn) const { return turn < served_ + period_bytes_; }

  // Links.

  /// As PutQueue::add.
  Hold add_put(ShardId shard, const PutHints& hints, std::size_t bytes, PutQueue::Start start,
               Task done);
  /// Drops the shard's puts that have not begun.
  void abandon(ShardId shard);
  /// Every chunk of a blob that leaves this node, pushed or fetched, waits there.
  [[nodiscard]] SendQueue& sends() { return sends_; }

  // The disk.

  struct Batch {
    std::vector<Blob> blobs;
    Urgency urgency = Urgency::background;
    /// As WritePace::writes_together.
    bool is_together = false;
  };
  void add_write(Blob blob, Need need) { writes_.add(std::move(blob), need, loop_.now()); }
  [[nodiscard]] bool has_room(Need need) const;
  void hurry(BlobId id, Need need = Need::urgent) { writes_.hurry(id, need); }
  /// A quorum waits, so urgent blobs are written even in a rest. False if there are none.
  bool on_awaited();
  /// Empty if none is due. Otherwise `on_batch_written` must follow.
  [[nodiscard]] Batch take_batch();
  void on_batch_written(std::size_t bytes);
  [[nodiscard]] bool is_writing() const { return is_writing_; }
  /// For how long the present batch has been out.
  [[nodiscard]] Ticks write_ticks() const { return is_writing_ ? now_ - write_began_ : 0; }
  void on_log_writing(Instant now) { pace_.on_log_writing(now); }
  void on_log_written(Instant now) { pace_.on_log_written(now); }
  void on_core_wait(Duration wait) { pace_.on_core_wait(wait); }

  /// Whether the disk has been busy with blobs, or resting from them, nearly all the time lately.
  [[nodiscard]] bool is_saturated() const { return busy_share_ > 0.8; }
  /// Whether bulk takes much of the disk's time, and gets through slowly.
  [[nodiscard]] bool is_crowded_by_bulk() const;
  /// How far this disk is behind with small checkpoints, whoever owns them.
  [[nodiscard]] Duration lag() const;
  [[nodiscard]] BlobWaits waits() const;

  void step();
  void tick();
  /// Call it before whatever carries out its puts is destroyed.
  void stop();

 private:
  io::Loop& loop_;
  std::function<void()> on_rested_;
  Ticks now_ = 0;

  /// These three count bytes.
  std::uint64_t period_bytes_;
  std::uint64_t taken_ = 0;
  std::uint64_t served_ = 0;

  SendQueue sends_{loop_};

  WriteQueue writes_;
  WritePace pace_;
  bool is_writing_ = false;
  Ticks write_began_ = 0;
  /// Some of the blobs have waited long enough for company.
  bool is_background_due_ = false;
  Hold rest_;
  Duration rested_{};
  Ticks awaited_until_ = 0;
  /// Of the batch that is being written.
  std::size_t writing_bulk_bytes_ = 0;
  /// These three fade with each tick.
  double busy_share_ = 0;
  double bulk_ticks_ = 0;
  double bulk_bytes_ = 0;

  /// By urgency.
  std::array<PutQueue, 3> puts_;
};

}  // namespace perdure::store
