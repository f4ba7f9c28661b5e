#include "kit/core/outlet.h"

#include <utility>

namespace perdure::kit {
namespace {

constexpr std::size_t held_bytes_max = 16 << 20;

}  // namespace

void Outlet::add(Replies& replies) {
  if (log_ == nullptr) return pass(replies, synced_);
  if (replies.items().empty()) return;
  const Instant made_at = log_->prepare_reply(synced_);
  if (held_.empty() && log_->allows(synced_, made_at)) return pass(replies, synced_);
  held_bytes_ += replies.size_bytes();
  held_.push_back({std::exchange(replies, {}), synced_, made_at});
}

void Outlet::send(Front::Haste haste) {
  for (; !held_.empty(); held_.pop_front()) {
    auto& [replies, position, made_at] = held_.front();
    if (!log_->allows(position, made_at)) break;
    held_bytes_ -= replies.size_bytes();
    pass(replies, position);
  }
  front_.send(haste);
}

void Outlet::pass(Replies& replies, std::uint64_t position) {
  lineage_.advance(position);
  front_.gather(replies);
}

bool Outlet::is_full() const { return held_bytes_ >= held_bytes_max; }

}  // namespace perdure::kit
