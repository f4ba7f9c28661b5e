#include "store/blobs/put_queue.h"

#include <algorithm>
#include <cmath>
#include <vector>

#include "store/blobs/pusher.h"

namespace perdure::store {
namespace {

/// The shorter a window's span, the sooner owners come to share a slow disk equally. That of small
/// checkpoints can be short, since lateness widens it.
constexpr Duration usual_span = 750ms;
constexpr Duration small_span = 500ms;
/// A put that is on time has waited about so long for company.
constexpr Duration lateness_ignored = 250ms;
/// The window's extra bytes are added so many more times once puts are a second late. That goes
/// with the root of the lateness.
constexpr double haste = 5;
/// And so many more for each of the first seconds, within which they can still be in time.
constexpr double first_haste = 4;
constexpr double first_seconds = 2;
/// A checkpoint may have this much bulk under way for each second that its next put has waited.
constexpr std::size_t bytes_per_waited_second = 1 << 20;

}  // namespace

PutQueue::PutQueue(const io::Loop& loop, Urgency urgency, std::function<void()> wake)
    : loop_(loop),
      is_bulk_(urgency == Urgency::bulk),
      gathers_(urgency == Urgency::background),
      wake_(std::move(wake)),
      window_(loop, {.span = gathers_ ? small_span : usual_span,
                     .extra_bytes = 1 << 20,
                     .bytes_max = pushed_bytes_max,
                     .excuses_overtaken = gathers_}) {}

Hold PutQueue::add(ShardId shard, const PutHints& hints, std::size_t bytes, Start start,
                   Task done) {
  group_bytes_ += bytes;
  const Place place{progress_ + group_bytes_, ++added_};
  waiting_[place] = {shard,           hints.process, hints.due, bytes, std::move(start),
                     std::move(done), loop_.now()};
  wake_();
  return Hold(lifetime_.guard([this, place] {
    // Destroyed outside the maps, since a callback may own other Holds.
    const auto waiting = waiting_.extract(place);
    const auto begun = begun_.extract(place.second);
  }));
}

Duration PutQueue::lateness() const {
  const Instant now = loop_.now();
  Instant earliest = now;
  for (const auto& [place, put] : waiting_) {
    if (put.due && !window_.is_stuck(put.shard)) earliest = std::min(earliest, *put.due);
  }
  return std::max(now - earliest - lateness_ignored, Duration{});
}

void PutQueue::abandon(ShardId shard) {
  std::vector<Waiting> dropped;
  for (auto& [place, put] : waiting_) {
    if (put.shard == shard) dropped.push_back(std::move(put));
  }
  std::erase_if(waiting_, [&](const auto& entry) { return entry.second.shard == shard; });
}

std::size_t PutQueue::waiting_bytes() const {
  std::size_t sum = 0;
  for (const auto& [place, put] : waiting_) sum += put.bytes;
  return sum;
}

std::size_t PutQueue::bytes_under_way() const {
  std::size_t sum = 0;
  for (const auto& [process, bytes] : under_way_) sum += bytes;
  return sum;
}

bool PutQueue::is_full() const {
  return is_bulk_ ? window_.charged_bytes() >= pushed_bytes_max : !window_.has_room();
}

// On a slow disk the window is smaller than one blob of bulk, so what counts there is the number
// of puts under way. One for each checkpoint gives them equal shares, wherever they run. One that
// falls behind all the same gets more.
bool PutQueue::may_begin(const Waiting& put) const {
  if (window_.is_stuck(put.shard)) return false;
  if (!is_bulk_ || window_.charged_bytes() + put.bytes <= window_.size()) return true;
  const auto found = under_way_.find(put.process);
  const auto waited_s = static_cast<std::size_t>((loop_.now() - put.since) / 1s);
  return found == under_way_.end() ||
         found->second + put.bytes <= waited_s * bytes_per_waited_second;
}

void PutQueue::step() {
  group_bytes_ = 0;
  if (gathers_ && !is_due_) return;
  for (auto next = waiting_.begin(); next != waiting_.end() && !is_full();) {
    if (!may_begin(next->second)) {
      ++next;
    } else {
      const auto entry = waiting_.extract(next++);
      begin(entry.key(), std::move(entry.mapped()));
    }
  }
  is_due_ = !waiting_.empty();
}

void PutQueue::begin(Place place, Waiting put) {
  const auto [progress, number] = place;
  progress_ = std::max(progress_, progress);
  window_.charge(number, put.shard, put.bytes);
  under_way_[put.process] += put.bytes;
  Hold charge(lifetime_.guard([this, number, process = put.process, bytes = put.bytes] {
    window_.release(number);
    under_way_[process] -= bytes;
    if (under_way_[process] == 0) under_way_.erase(process);
    if (!waiting_.empty()) wake_();
  }));
  begun_[number] = put.start([this, number, bytes = put.bytes, charge = std::move(charge),
                              done = std::move(put.done)]() mutable {
    window_.on_progress(number, bytes);
    done();
  });
}

void PutQueue::tick() {
  window_.review();
  if (gathers_) {
    const double late_s = 1.0 * lateness() / 1s;
    window_.set_weight(1 + haste * std::sqrt(late_s) +
                       first_haste * std::min(late_s, first_seconds));
  }
  is_due_ = !waiting_.empty();
}

}  // namespace perdure::store
