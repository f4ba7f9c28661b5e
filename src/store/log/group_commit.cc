#include "store/log/group_commit.h"

#include <algorithm>
#include <utility>

namespace perdure::store {
namespace {

/// Hurries that come closer together count as one, so that a burst does not pass for a high rate.
constexpr Duration gap_min = 100us;
/// So that a node is busy after a few dozen records, however long it was quiet.
constexpr Duration gap_max = 50ms;
constexpr Duration busy_gap_max = 8ms;
/// A period that followed each burst would seldom be that of the peers.
constexpr int rounds_averaged = 64;

}  // namespace

bool GroupCommit::is_busy(Duration now) const {
  return mean_gap_ < busy_gap_max && now - last_hurry_ < gap_max;
}

void GroupCommit::ask_for_slot(Duration now) {
  slot_ = std::min(slot_, now - now % period_ + period_);
  next_ = std::min(next_, slot_);
}

void GroupCommit::hurry(Duration now, Duration patience) {
  if (now - last_hurry_ >= gap_min) {
    mean_gap_ =
        std::min(mean_gap_ + (std::min(now - last_hurry_, gap_max) - mean_gap_) / 16, gap_max);
    last_hurry_ = now;
  }
  patience = std::min(patience, period_max);
  const bool expects_company = is_busy(now) && mean_gap_ < 4 * patience;
  if (expects_company) ask_for_slot(now);
  next_ = std::min(next_, expects_company ? now + patience : now);
}

void GroupCommit::join(Duration now) {
  if (is_busy(now)) return ask_for_slot(now);
  next_ = std::min(next_, now);
}

Duration GroupCommit::on_left(Duration now, Duration usual_commit) {
  next_ = Duration::max();
  // Where commits are slow, cores or disks are probably short, and a shorter wait would gain
  // little. Each period's slots are among those of the shorter ones.
  commit_ += (std::min(usual_commit, 2 * period_max) - commit_) / rounds_averaged;
  if (period_ < period_max && 8 * commit_ >= 9 * period_) period_ *= 2;
  if (period_ > period_min && 5 * commit_ < 2 * period_) period_ /= 2;
  return std::exchange(slot_, Duration::max()) <= now ? period_ : Duration{};
}

}  // namespace perdure::store
