#include "store/blobs/window.h"

#include <algorithm>

namespace perdure::store {
namespace {

/// Longer than a put waits for a replica that it can do without.
constexpr Duration stuck_after = 7s;

}  // namespace

std::size_t Window::size() const {
  const auto extra = static_cast<std::size_t>(weight_ * static_cast<double>(limits_.extra_bytes));
  return std::min(finished_bytes_ + extra, limits_.bytes_max);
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
    charge(ticket, found->second.shard, found->second.bytes);
  }
}

void Window::release(Ticket ticket) {
  const auto entry = charges_.extract(ticket);
  if (entry.empty()) return;
  const Charge& charge = entry.mapped();
  if (!charge.is_stuck) {
    charged_bytes_ -= charge.bytes;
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
    charged_bytes_ -= charge.bytes;
    ++stuck_[charge.shard];
  }
}

}  // namespace perdure::store
