#include "store/log/gathering.h"

#include <algorithm>

namespace perdure::store {
namespace {

/// A peer that only feeds this node now and then is forgotten in between, and so is never expected.
constexpr Duration memory = 50ms;
constexpr Duration allowance_max = 6ms;

}  // namespace

void Gathering::on_round(NodeId peer, Duration sent, Duration period, Duration now) {
  const auto is_gone = [&](const auto& entry) { return entry.second.next_slot + memory < now; };
  sources_.erase(std::remove_if(sources_.begin(), sources_.end(), is_gone), sources_.end());
  const Duration slot = sent - sent % period;
  const Duration delay = std::min(now - slot, period);
  const auto [found, is_new] = sources_.try_emplace(peer, Source{.mean_delay = delay});
  Source& source = found->second;
  source.next_slot = slot + period;
  source.deviation += (abs(delay - source.mean_delay) - source.deviation) / 8;
  source.mean_delay += (delay - source.mean_delay) / 8;
  const Duration usual_max = source.mean_delay + 3 * source.deviation + 100us;
  const Duration most = std::min(period * 3 / 4, allowance_max);
  const bool is_awaited = !is_new && source.mean_delay <= most * 2 / 3;
  source.allowance = is_awaited ? std::min(usual_max, most) : Duration{};
}

Duration Gathering::release(Duration due_since) const {
  if (is_urgent_) return due_since;
  Duration release = due_since;
  for (const auto& [peer, source] : sources_) {
    if (source.next_slot <= due_since) {
      release = std::max(release, source.next_slot + source.allowance);
    }
  }
  return release;
}

}  // namespace perdure::store
