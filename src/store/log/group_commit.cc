#include "store/log/group_commit.h"

#include <algorithm>

namespace perdure::store {
namespace {

/// Hurries that come closer together count as one, so that a burst does not pass for a high rate.
constexpr Duration gap_min = 100us;
/// So that a node is busy after a few dozen records, however long it was quiet.
constexpr Duration gap_max = 50ms;
constexpr Duration busy_gap_max = 8ms;
/// A longer wait saves ever fewer rounds, and adds itself to the latency of calls.
constexpr Duration wait_max = 3ms;
/// A round holds as many records as usually come in this time and that of a commit. Where commits
/// are slow, cores are probably short, and a shorter wait would gain little.
constexpr Duration round_gap = 2ms;

}  // namespace

void GroupCommit::hurry(Instant now, Duration patience, Duration usual_commit) {
  patience = std::min(patience, wait_max);
  if (now - last_hurry_ >= gap_min) {
    mean_gap_ =
        std::min(mean_gap_ + (std::min(now - last_hurry_, gap_max) - mean_gap_) / 16, gap_max);
    last_hurry_ = now;
    ++gathered_;
  }
  const bool is_full = gathered_ > 1 && gathered_ * mean_gap_ >= round_gap + usual_commit;
  const bool expects_company = !is_full && mean_gap_ < std::min(4 * patience, busy_gap_max);
  next_ = std::min(next_, expects_company ? now + patience : now);
}

}  // namespace perdure::store
