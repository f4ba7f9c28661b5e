#include "store/log/group_commit.h"

#include <algorithm>
#include <utility>

namespace perdure::store {
namespace {

/// So that a node is busy after a few dozen records, however long it was quiet.
constexpr Duration gap_max = 50ms;
constexpr Duration busy_gap_max = 8ms;
/// A longer wait saves ever fewer rounds, and adds itself to the latency of calls.
constexpr Duration wait_max = 3ms;

}  // namespace

void GroupCommit::hurry(Instant now, Duration patience) {
  patience = std::min(patience, wait_max);
  const Duration gap = std::min(now - std::exchange(last_hurry_, now), gap_max);
  mean_gap_ = std::min(mean_gap_ + (gap - mean_gap_) / 16, gap_max);
  const bool expects_company = mean_gap_ < std::min(4 * patience, busy_gap_max);
  const Instant latest = expects_company ? now + patience : now;
  next_ = std::min(next_, latest);
}

}  // namespace perdure::store
