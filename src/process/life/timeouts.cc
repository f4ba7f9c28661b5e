#include "process/life/timeouts.h"

#include <algorithm>

namespace perdure::process {
namespace {

/// A timer this late shows that the node stood still, and that answers may be lying unread.
constexpr Duration stall = 100ms;

}  // namespace

void Timeouts::start(CallId call, Mark causes) {
  const Instant now = loop_.now();
  counts_[call] = {now, causes};
  check_at(now + table_.find(call)->allowance);
}

void Timeouts::on_released(CallId call) {
  if (const auto count = counts_.find(call); count != counts_.end()) {
    count->second.since = loop_.now();
  }
}

void Timeouts::check_at(Instant when) {
  if (when >= due_) return;
  due_ = when;
  timer_ = loop_.after(when - loop_.now(), [this] { check(); });
}

void Timeouts::check() {
  const Instant now = loop_.now();
  if (now - std::exchange(due_, Instant::max()) > stall) return check_at(now + stall);

  std::vector<CallId> expired;
  Instant next = Instant::max();
  for (auto& [id, count] : counts_) {
    const Call& call = *table_.find(id);
    if (count.causes > gate_.committed()) count.since = now;
    if (call.target == SavedCall::SERVER) {
      count.since = std::max(count.since, client_.state_of(call.server).rebuilt_at);
    }
    if (count.since + call.allowance <= now) {
      expired.push_back(id);
    } else {
      next = std::min(next, count.since + call.allowance);
    }
  }
  check_at(next);
  for (const CallId id : expired) {
    // The program's answer to one timeout may have set another afresh.
    const auto count = counts_.find(id);
    if (count == counts_.end() || count->second.since > now) continue;
    counts_.erase(count);
    on_timeout_(id);
  }
}

}  // namespace perdure::process
