#include "store/blobs/window.h"

#include <algorithm>

namespace perdure::store {
namespace {

/// Longer than a put waits for a replica that it can do without.
constexpr Duration stuck_after = 7s;
/// Work that began only so much later may finish first by chance.
constexpr Duration overtaking_min = 500ms;

}  // namespace

std::size_t Window::size() const {
  const auto extra = static_cast<std::size_t>(weight_ * static_cast<double>(limits_.extra_bytes));
  const auto share =
      static_cast<std::size_t>(limits_.extra_share * static_cast<double>(finished_bytes_));
  return std::min(finished_bytes_ + std::max(extra, share), limits_.bytes_max);
}

void Window::charge(Ticket ticket, ShardId shard, std::size_t bytes) {
  release(ticket);
  charges_[ticket] = {shard, bytes, loop_.now()};
  charged_bytes_ += bytes;
}

void Window::on_progress(Ticket ticket, std::size_t bytes) {
  finished_.emplace_back(loop_.now(), bytes);
  finished_bytes_ += bytes;
  if (const auto found = charges_.find(ticket); found != charges_.end()) {
    if (limits_.excuses_overtaken) note_overtaken_by(found->second);
    charge(ticket, found->second.shard, found->second.bytes);
  }
}

void Window::note_overtaken_by(const Charge& finished) {
  for (auto& [ticket, charge] : charges_) {
    if (charge.shard == finished.shard || charge.moved + overtaking_min > finished.moved) continue;
    if (!charge.is_stuck && !std::exchange(charge.is_overtaken, true))
      overtaken_bytes_ += charge.bytes;
  }
}

void Window::discharge(const Charge& charge) {
  charged_bytes_ -= charge.bytes;
  if (charge.is_overtaken) overtaken_bytes_ -= charge.bytes;
}

void Window::release(Ticket ticket) {
  const auto entry = charges_.extract(ticket);
  if (entry.empty()) return;
  const Charge& charge = entry.mapped();
  if (!charge.is_stuck) {
    discharge(charge);
  } else if (--stuck_.at(charge.shard) == 0) {
    stuck_.erase(charge.shard);
  }
}

void Window::review() {
  const Instant now = loop_.now();
  for (; !finished_.empty() && now - finished_.front().first > limits_.span;
       finished_.pop_front()) {
    finished_bytes_ -= finished_.front().second;
  }
  for (auto& [ticket, charge] : charges_) {
    if (now - charge.moved < stuck_after || std::exchange(charge.is_stuck, true)) continue;
    discharge(charge);
    ++stuck_[charge.shard];
  }
}

}  // namespace perdure::store
