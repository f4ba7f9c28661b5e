#include "store/blobs/scheduler.h"

#include <algorithm>

namespace perdure::store {
namespace {

constexpr Ticks period_ticks = ticks(250ms);
/// A disk takes the blobs of about four nodes, so a quarter of its room in a period.
constexpr std::uint64_t room_divisor = 16;
constexpr std::uint64_t period_bytes_min = 1 << 20;

/// Blobs that nobody waits for share a batch with all that come in this time, or up to this size.
constexpr Ticks gather_ticks = ticks(100ms);
constexpr std::size_t gather_bytes = 3 << 20;
/// That and the batch before it keep a blob waiting on a sound disk.
constexpr Duration lag_ignored = 250ms;
constexpr std::size_t unwritten_bytes_max = 64 << 20;
/// More can be asked for at any time.
constexpr std::size_t fetched_bytes_max = 16 << 20;

constexpr Ticks busy_average_ticks = ticks(3s);
/// The part of bulk's sums that outlasts a tick.
constexpr double bulk_memory = 1 - 1.0 / ticks(1s);
constexpr double crowding_ticks_min = ticks(200ms);
constexpr double slow_bytes_per_tick = 50.0 * (1 << 20) / ticks(1s);

}  // namespace

Scheduler::Scheduler(io::Loop& loop, const Events& events)
    : loop_(loop),
      on_rested_(events.on_rested),
      period_bytes_(period_bytes_min),
      puts_{{{loop, Urgency::urgent, events.wake},
             {loop, Urgency::background, events.wake},
             {loop, Urgency::bulk, events.wake}}} {}

std::uint64_t Scheduler::take_turn(std::uint64_t bytes, std::uint64_t room_bytes) {
  period_bytes_ = std::max(period_bytes_min, room_bytes / room_divisor);
  taken_ += bytes;
  return taken_ - bytes;
}

Hold Scheduler::add_put(ShardId shard, const PutHints& hints, std::size_t bytes,
                        PutQueue::Start start, Task done) {
  return puts_[std::to_underlying(hints.urgency)].add(shard, hints, bytes, std::move(start),
                                                      std::move(done));
}

void Scheduler::abandon(ShardId shard) {
  for (PutQueue& queue : puts_) queue.abandon(shard);
}

bool Scheduler::has_room(Need need) const {
  return writes_.bytes(need) < (need == Need::fetched ? fetched_bytes_max : unwritten_bytes_max);
}

bool Scheduler::on_awaited() {
  awaited_until_ = now_ + 2;
  return writes_.has(Need::urgent);
}

Scheduler::Batch Scheduler::take_batch() {
  if (is_writing_ || (rest_ && now_ >= awaited_until_)) return {};
  const bool is_urgent = writes_.has(Need::urgent) || writes_.has(Need::fetched);
  const bool takes_all = !rest_ && (is_background_due_ || writes_.has(Need::fetched) ||
                                    writes_.bytes() >= std::min(gather_bytes, pace_.batch_bytes()));
  const std::size_t bulk_bytes = writes_.bytes(Need::bulk);
  const bool is_together = pace_.writes_together(lag() > Duration{});
  std::vector<Blob> blobs = writes_.take(pace_.batch_bytes(), takes_all);
  if (blobs.empty()) return {};
  writing_bulk_bytes_ = bulk_bytes - writes_.bytes(Need::bulk);
  if (takes_all) is_background_due_ = !writes_.empty();
  is_writing_ = true;
  write_began_ = now_;
  pace_.on_batch_begun(loop_.now());
  return {std::move(blobs), is_urgent ? Urgency::urgent : Urgency::background, is_together};
}

void Scheduler::on_batch_written(std::size_t bytes) {
  is_writing_ = false;
  bulk_bytes_ += static_cast<double>(std::exchange(writing_bulk_bytes_, 0));
  const Duration rest = pace_.on_batch_written(loop_.now(), bytes, writes_.bytes(Need::bulk));
  if (rest == Duration{}) return;
  rested_ += rest;
  rest_ = loop_.after(rest, [this] {
    rest_ = {};
    on_rested_();
  });
}

bool Scheduler::is_crowded_by_bulk() const {
  return bulk_ticks_ >= crowding_ticks_min && bulk_bytes_ < bulk_ticks_ * slow_bytes_per_tick;
}

Duration Scheduler::lag() const {
  const Instant now = loop_.now();
  return std::max(now - writes_.oldest_small().value_or(now) - lag_ignored, Duration{});
}

BlobWaits Scheduler::waits() const {
  BlobWaits waits{.rested = rested_, .yielded = sends_.waited()};
  for (const auto& [urgency, name] : {std::pair(Urgency::urgent, "urgent"),
                                      {Urgency::background, "small"},
                                      {Urgency::bulk, "bulk"}}) {
    const PutQueue& queue = puts_[std::to_underlying(urgency)];
    waits.unsent.emplace_back(name, queue.waiting_bytes());
    waits.unconfirmed.emplace_back(name, queue.bytes_under_way());
  }
  const auto bytes = [&](Need need) { return static_cast<double>(writes_.bytes(need)); };
  waits.unwritten = {{"urgent", bytes(Need::urgent)},
                     {"small", bytes(Need::own) + bytes(Need::pushed) + bytes(Need::pressed)},
                     {"bulk", bytes(Need::bulk)},
                     {"fetched", bytes(Need::fetched)}};
  return waits;
}

void Scheduler::step() {
  for (PutQueue& queue : puts_) queue.step();
}

void Scheduler::stop() {
  for (PutQueue& queue : puts_) queue.stop();
}

void Scheduler::tick() {
  ++now_;
  pace_.on_tick(loop_.now());
  served_ = std::min(taken_, served_ + period_bytes_ / period_ticks);
  const bool is_busy = is_writing_ || rest_;
  busy_share_ += ((is_busy ? 1 : 0) - busy_share_) / busy_average_ticks;
  const bool has_bulk = writing_bulk_bytes_ > 0 || (writes_.has(Need::bulk) && is_busy);
  bulk_ticks_ = bulk_ticks_ * bulk_memory + (has_bulk ? 1 : 0);
  bulk_bytes_ *= bulk_memory;
  if (now_ % gather_ticks == 0) is_background_due_ = !writes_.empty();
  for (PutQueue& queue : puts_) queue.tick();
}

}  // namespace perdure::store
