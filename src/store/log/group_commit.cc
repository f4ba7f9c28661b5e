#include "store/log/group_commit.h"

#include <algorithm>
#include <array>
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

struct Pace {
  Duration period;
  /// It is kept while commits take between these times.
  Duration commit_min;
  Duration commit_max;
};

/// Where commits are slow, cores or disks are probably short, and a shorter wait would gain little.
/// Each period's slots are among those of the shorter ones. The last is only for a node whose calls
/// are slow anyway.
constexpr std::array<Pace, 4> paces{{{2ms, Duration::min(), 2250us},
                                     {4ms, 1600us, 4500us},
                                     {8ms, 3200us, 12ms},
                                     {16ms, 9ms, Duration::max()}}};

}  // namespace

Duration GroupCommit::period() const { return paces.at(pace_).period; }

bool GroupCommit::is_busy(Duration now) const {
  return mean_gap_ < busy_gap_max && now - last_hurry_ < gap_max;
}

void GroupCommit::ask_for_slot(Duration now) {
  slot_ = std::min(slot_, now - now % period() + period());
  next_ = std::min(next_, slot_);
}

void GroupCommit::hurry(Duration now, Duration patience) {
  if (now - last_hurry_ >= gap_min) {
    mean_gap_ =
        std::min(mean_gap_ + (std::min(now - last_hurry_, gap_max) - mean_gap_) / 16, gap_max);
    last_hurry_ = now;
  }
  patience = std::min(patience, paces.back().period);
  const bool expects_company = is_busy(now) && mean_gap_ < 4 * patience;
  if (expects_company) ask_for_slot(now);
  next_ = std::min(next_, expects_company ? now + patience : now);
}

void GroupCommit::join(Duration now) {
  if (is_busy(now)) return ask_for_slot(now);
  next_ = std::min(next_, now);
}

std::optional<Duration> GroupCommit::on_left(Duration now, Duration usual_commit) {
  next_ = Duration::max();
  commit_ += (std::min(usual_commit, paces.back().period) - commit_) / rounds_averaged;
  if (commit_ > paces.at(pace_).commit_max) ++pace_;
  if (commit_ < paces.at(pace_).commit_min) --pace_;
  if (std::exchange(slot_, Duration::max()) <= now) return period();
  return is_busy(now) ? std::optional(Duration{}) : std::nullopt;
}

}  // namespace perdure::store
