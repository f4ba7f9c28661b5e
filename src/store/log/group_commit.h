#pragma once

#include "base/time.h"

namespace perdure::store {

/// Decides when a node's appended records leave, all together: once as many have gathered as a
/// round should hold, or else when the least patient must. Nothing else on a call's path waits for
/// company.
///
/// For a given number of rounds, a count makes records wait less than a timer does. A round that
/// leaves with its last record also needs no wake-up of its own. Waiting only pays if others are
/// likely to come meanwhile, so on a quiet node nothing waits.
class GroupCommit {
 public:
  void hurry(Instant now, Duration patience, Duration usual_commit);
  /// Instant::max if nothing is hurried.
  [[nodiscard]] Instant next() const { return next_; }
  void on_left() {
    next_ = Instant::max();
    gathered_ = 0;
  }

 private:
  Instant next_ = Instant::max();
  Instant last_hurry_;
  /// Between two hurries, lately.
  Duration mean_gap_ = 1s;
  int gathered_ = 0;
};

}  // namespace perdure::store
