#include "kit/core/outlet.h"

#include <utility>

namespace perdure::kit {
namespace {

constexpr std::size_t held_bytes_max = 16 << 20;

}  // namespace

void Outlet::add(Replies& replies) {
  if (log_ == nullptr && records_ == nullptr) return pass(replies, synced_);
  if (replies.items().empty()) return;
  const Basis basis = prepare();
  if (held_.empty() && allows(basis)) return pass(replies, synced_);
  held_bytes_ += replies.size_bytes();
  held_.push_back({std::exchange(replies, {}), basis});
}

Outlet::Basis Outlet::prepare() {
  if (records_ == nullptr) return {synced_, 0, log_->prepare_reply(synced_)};
  const std::uint64_t record = records_->last_sent();
  return {synced_, record, records_->log().prepare_reply(record)};
}

bool Outlet::allows(const Basis& basis) const {
  return records_ == nullptr ? log_->allows(basis.position, basis.made_at)
                             : records_->log().allows(basis.record, basis.made_at);
}

void Outlet::send(Front::Haste haste) {
  for (; !held_.empty(); held_.pop_front()) {
    auto& [replies, basis] = held_.front();
    if (!allows(basis)) break;
    held_bytes_ -= replies.size_bytes();
    pass(replies, basis.position);
  }
  front_.send(haste);
}

void Outlet::pass(Replies& replies, std::uint64_t position) {
  lineage_.advance(position);
  front_.gather(replies);
}

bool Outlet::is_full() const { return held_bytes_ >= held_bytes_max; }

}  // namespace perdure::kit
