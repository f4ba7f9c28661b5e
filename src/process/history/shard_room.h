#pragma once

#include "store/store.h"

namespace perdure::process {

/// What a shard's disks can still take: the store's last word, less what has been sent off since.
class ShardRoom {
 public:
  ShardRoom(store::Store& store, ShardId shard)
      : store_(store), shard_(shard), reported_(store.room(shard)) {}

  /// Called a few times a second, which makes a *period*.
  void refresh() {
    reported_ = store_.room(shard_);
    debt_bytes_ -= std::min(debt_bytes_, credit_bytes());
    full_periods_ = reported_.bytes == 0 ? full_periods_ + 1 : 0;
    period_blob_bytes_ = period_record_bytes_ = period_committed_bytes_ = 0;
  }
  [[nodiscard]] const store::Room& reported() const { return reported_; }

  /// Whether a process may add `bytes`, and so hold `total` in all. It may hold twice the room that
  /// is left, and must leave the headroom. So one process takes two thirds of the space at most,
  /// and as a disk fills, the largest processes stop first.
  [[nodiscard]] bool affords(std::uint64_t total, std::uint64_t bytes = 0) const {
    const std::uint64_t left = left_after(bytes);
    return left > reported_.headroom_bytes && total <= 2 * left;
  }
  /// Whether a process of any size may store `bytes`, from the headroom if need be. Once they have
  /// replaced what it no longer needs, it will hold `growth` more than it could last afford.
  ///
  /// They must all fit, with some to spare, since a checkpoint that stops halfway frees nothing.
  [[nodiscard]] bool affords_steady(std::uint64_t growth, std::uint64_t bytes = 0) const {
    return left_after(bytes + bytes / 4) > 0 && growth <= left_after(0) / steady_divisor;
  }
  /// Whether it may have a file of this size, of which the shard lacks `bytes`.
  [[nodiscard]] bool affords_file(std::uint64_t size, std::uint64_t bytes) const {
    return affords(size, bytes) || affords_steady(bytes, bytes);
  }
  /// How much a process may still add to its output, its journals and its log. So many floods
  /// together leave room for their neighbours.
  [[nodiscard]] std::uint64_t growth_bytes_max() const {
    if (!reported_.is_tight) return store::unlimited_room_bytes;
    const std::uint64_t flood_share =
        reported_.share_bytes / (flood_divisor * std::max(floods_, 1U));
    return std::min(reported_.bytes / growth_divisor, std::max(flood_share, flood_bytes_min));
  }
  /// A process that has added so much to a tight room is a *flood*, for as long as it has the Hold.
  static constexpr std::uint64_t flood_bytes_min = 64 << 10;
  Hold count_flood() {
    ++floods_;
    return Hold([this] { --floods_; });
  }

  /// Replicas cannot refuse records, so all the shards together must not outrun the news of the
  /// room. Each keeps to a quarter of its part in a period.
  [[nodiscard]] bool admits_batch(std::uint64_t bytes) const {
    return uncommitted_bytes_ + period_committed_bytes_ + bytes <= reported_.share_bytes / 4;
  }
  void on_batch_sent(std::uint64_t bytes) { uncommitted_bytes_ += bytes; }
  void on_batch_committed(std::uint64_t bytes) {
    uncommitted_bytes_ -= bytes;
    period_committed_bytes_ += bytes;
  }
  /// Processes that record much wait while the shard is in debt, so that their batches are
  /// admitted.
  [[nodiscard]] bool is_in_debt() const { return debt_bytes_ > credit_bytes(); }
  void on_recorded(std::uint64_t bytes) { debt_bytes_ += bytes; }
  /// There has been no room at all for some seconds.
  [[nodiscard]] bool is_long_full() const { return full_periods_ >= long_periods; }

  void on_record(std::uint64_t bytes) {
    period_record_bytes_ += bytes;
    on_garbage(bytes);
  }
  /// The Hold lasts until the blob is stored or given up.
  Hold on_put(std::uint64_t bytes) {
    unstored_bytes_ += bytes;
    on_garbage(bytes);
    return Hold([this, bytes] {
      unstored_bytes_ -= bytes;
      period_blob_bytes_ += bytes;
    });
  }

  /// So much may have become needless, and stays on the disks until the log is trimmed.
  void on_garbage(std::uint64_t bytes) {
    garbage_bytes_ += bytes;
    all_garbage_bytes_ += bytes;
  }
  /// Under this owner, trimmed since or not.
  [[nodiscard]] std::uint64_t all_garbage_bytes() const { return all_garbage_bytes_; }
  /// True once, each time that there is enough of it to hasten a trim for.
  [[nodiscard]] bool take_much_garbage() {
    constexpr std::uint64_t garbage_bytes_min = 1 << 20;
    if (garbage_bytes_ < std::max(garbage_bytes_min, reported_.share_bytes)) return false;
    garbage_bytes_ = 0;
    return true;
  }

 private:
  static constexpr std::uint64_t long_periods = 20;
  static constexpr std::uint64_t growth_divisor = 128;
  /// Processes that grow slowly look steady at first. So many of them take half of the headroom.
  static constexpr std::uint64_t steady_divisor = 16;
  /// A shard's floods together may add a quarter of its part of the room.
  static constexpr std::uint64_t flood_divisor = 4;

  [[nodiscard]] std::uint64_t left_after(std::uint64_t bytes) const {
    const std::uint64_t taken = unstored_bytes_ + period_blob_bytes_ + period_record_bytes_ + bytes;
    return reported_.bytes - std::min(reported_.bytes, taken);
  }
  /// What heavy writers drop stays on the disks for some seconds, and must not take a tight room.
  [[nodiscard]] std::uint64_t credit_bytes() const {
    return reported_.share_bytes / (reported_.is_tight ? 32 : 4);
  }

  store::Store& store_;
  ShardId shard_;
  store::Room reported_;
  std::uint64_t unstored_bytes_ = 0;
  std::uint64_t period_blob_bytes_ = 0;
  std::uint64_t period_record_bytes_ = 0;
  std::uint64_t period_committed_bytes_ = 0;
  std::uint64_t uncommitted_bytes_ = 0;
  std::uint64_t garbage_bytes_ = 0;
  std::uint64_t all_garbage_bytes_ = 0;
  std::uint64_t debt_bytes_ = 0;
  std::uint64_t full_periods_ = 0;
  std::uint32_t floods_ = 0;
};

}  // namespace perdure::process
