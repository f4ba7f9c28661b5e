#pragma once

#include <cstddef>
#include <optional>

#include "base/time.h"

namespace perdure::store {

/// Keeps blobs from crowding the log off a disk that cannot carry both. After a batch of blobs that
/// held up a write of the log, blobs rest for as long again, and come in smaller batches. So a call
/// meets one such delay and not one at each of its syncs, and blobs still get half of the time.
///
/// They get more while large checkpoints queue for the disk, since those would grow too old.
/// They get less on a disk that is slow even without them, since servers may be queueing for it.
class WritePace {
 public:
  /// A write of the log is under way. Only the first call for each counts.
  void on_log_writing(Instant now) { log_began_ = log_began_.value_or(now); }
  void on_log_written(Instant now);

  /// Is due `tick_length` after the last. How late it comes shows what waits for a CPU add.
  void on_tick(Instant now);
  /// How long ordinary threads wait for a core in each second that they run. The kernel's, which
  /// carry the writes, are such threads, and the loop may be far ahead of them.
  void on_core_wait(Duration wait) { core_wait_ = wait; }

  void on_batch_begun(Instant now);
  /// Returns how long to rest. `bulk_bytes` still wait.
  [[nodiscard]] Duration on_batch_written(Instant now, std::size_t bytes,
                                          std::size_t bulk_bytes = 0);

  /// A batch ends with the blob that passes this.
  [[nodiscard]] std::size_t batch_bytes() const { return batch_bytes_; }
  /// Whether a batch's writes should go to the disk together. On a host that is short of cores each
  /// would otherwise wait for one in turn. A disk that `lags` gets them so unless the log suffers.
  [[nodiscard]] bool writes_together(bool lags) const;

 private:
  static constexpr std::size_t batch_bytes_max = 8 << 20;

  std::optional<Instant> log_began_;
  /// A moving average of the log's writes that met no batch. Blobs are not to blame for that much.
  Duration usual_{};
  /// How many of the log's latest writes were slow, with or without a batch.
  std::size_t slow_streak_ = 0;

  std::optional<Instant> ticked_at_;
  /// The latest that a tick has been, which fades.
  Duration cpu_wait_{};
  Duration core_wait_{};

  Instant batch_began_;
  /// Empty while a batch is being written.
  std::optional<Instant> batch_ended_ = Instant{};
  /// The slowest write of the log that has ended since.
  Duration held_up_{};
  std::size_t batch_bytes_ = batch_bytes_max;
  /// What the last of the smallest batches took, which no shrinking can save.
  Duration least_batch_time_{};
};

}  // namespace perdure::store
