#pragma once

#include <cstddef>
#include <optional>

#include "base/time.h"

namespace perdure::store {

/// Decides when a node's appended records leave, all together, as a *round*. Nothing else on a
/// call's path waits for company. Its times are readings of the SiteClock.
///
/// A busy node's rounds leave in *slots*, at the multiples of a period. Its peers' slots are the
/// same, so one sync there can take the rounds of several nodes (gathering.h). A record that cannot
/// wait for the slot leaves sooner. On a quiet node nothing waits, since no company would come.
class GroupCommit {
 public:
  void hurry(Duration now, Duration patience);
  /// Asks for a round for what nobody waits for.
  void join(Duration now);
  /// Duration::max if no round is asked for.
  [[nodiscard]] Duration next() const { return next_; }
  /// Returns the period if that round had a slot, zero if it could not wait for one, and nothing on
  /// a quiet node.
  std::optional<Duration> on_left(Duration now, Duration usual_commit);

 private:
  [[nodiscard]] bool is_busy(Duration now) const;
  [[nodiscard]] Duration period() const;
  void ask_for_slot(Duration now);

  /// Which of the periods is in use. The first is the shortest.
  std::size_t pace_ = 0;
  /// How long commits have taken in the last several dozen rounds.
  Duration commit_{};
  Duration next_ = Duration::max();
  /// The one that is asked for, which is not before `next_`.
  Duration slot_ = Duration::max();
  Duration last_hurry_{};
  /// Between two hurries, lately.
  Duration mean_gap_ = 1s;
};

}  // namespace perdure::store
