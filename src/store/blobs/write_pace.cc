#include "store/blobs/write_pace.h"

#include <algorithm>
#include <utility>

#include "store/timing.h"

namespace perdure::store {
namespace {

/// A write of the log that takes this much over three times the usual has been held up.
constexpr Duration delay_allowed = 25ms;
/// On a crowded host, a write waits for a CPU about so often. Blobs are not to blame for that.
constexpr int cpu_waits_per_write = 2;
constexpr Duration cpu_wait_max = 100ms;
constexpr int cpu_wait_fades_in = ticks(2s);
/// From this wait for a core on, a host is short of them. One wake-up waits for this part of it.
constexpr Duration crowded_core_wait = 100ms;
constexpr int core_wait_divisor = 4;
/// Other blobs wait for a batch, however urgent they are. This is over twice the least.
constexpr Duration batch_time_allowed = 200ms;
/// A disk that stalled once is no reason to leave it idle afterwards.
constexpr Duration rest_max = 500ms;
/// A disk on which so many writes of the log in a row take this long is slow, or busy with others.
/// A wait for a CPU, or for a throttle's next period, slows only some.
constexpr std::size_t slow_streak_min = 24;
constexpr Duration slow_log_write = 10ms;
/// If its writes also queue behind each other, blobs get a quarter of its time.
constexpr int shared_rest_per_work = 3;
constexpr Duration shared_rest_max = 1s;
/// With bulk waiting that would take this long, a rest is so many times shorter.
constexpr Duration long_backlog = 400ms;
constexpr int backlog_rest_divisor = 4;
constexpr std::size_t batch_bytes_min = 512 << 10;

}  // namespace

void WritePace::on_log_written(Instant now) {
  if (!log_began_) return;
  const Instant began = *std::exchange(log_began_, std::nullopt);
  held_up_ = std::max(held_up_, now - began);
  if (batch_ended_ && began >= *batch_ended_) usual_ += (now - began - usual_) / 16;
  slow_streak_ = now - began >= slow_log_write ? slow_streak_ + 1 : 0;
}

void WritePace::on_tick(Instant now) {
  const Duration late = now - std::exchange(ticked_at_, now).value_or(now) - tick_length;
  const Duration wait = std::min(std::max(late, core_wait_ / core_wait_divisor), cpu_wait_max);
  cpu_wait_ = std::max(wait, cpu_wait_ - cpu_wait_ / cpu_wait_fades_in);
}

bool WritePace::writes_together(bool lags) const {
  return core_wait_ >= crowded_core_wait || (lags && batch_bytes_ > batch_bytes_min);
}

void WritePace::on_batch_begun(Instant now) {
  batch_began_ = now;
  batch_ended_.reset();
  held_up_ = {};
}

Duration WritePace::on_batch_written(Instant now, std::size_t bytes, std::size_t bulk_bytes) {
  batch_ended_ = now;
  const Duration took = now - batch_began_;
  // The batch is to blame for no more than its own length.
  const Duration held_up = std::min(std::max(held_up_, now - log_began_.value_or(now)), took);
  const Duration allowed = delay_allowed + cpu_waits_per_write * cpu_wait_;
  const bool is_contended = slow_streak_ >= slow_streak_min && held_up >= usual_ + allowed;
  const bool is_to_blame = is_contended || held_up >= 3 * usual_ + allowed;
  if (std::min(bytes, batch_bytes_) <= batch_bytes_min) least_batch_time_ = took;
  if (is_to_blame || took >= 2 * least_batch_time_ + batch_time_allowed) {
    batch_bytes_ = std::max(std::min(batch_bytes_, bytes) / 2, batch_bytes_min);
  } else if (bytes >= batch_bytes_) {
    // Where even the smallest batch is slow, small steps would take many seconds.
    const std::size_t step = batch_bytes_ / (least_batch_time_ > batch_time_allowed ? 1 : 4);
    batch_bytes_ = std::min(batch_bytes_ + step, batch_bytes_max);
  }
  if (is_contended) return std::min(shared_rest_per_work * took, shared_rest_max);
  if (!is_to_blame) return {};
  const bool has_backlog =
      took * static_cast<double>(bulk_bytes) > long_backlog * static_cast<double>(bytes);
  return std::min(held_up, rest_max) / (has_backlog ? backlog_rest_divisor : 1);
}

}  // namespace perdure::store
