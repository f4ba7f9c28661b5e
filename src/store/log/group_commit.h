#pragma once

#include "base/time.h"

namespace perdure::store {

/// Decides when a node's appended records leave, all together: when the least patient must.
///
/// Waiting only pays if others are likely to come meanwhile, so on a quiet node nothing waits.
class GroupCommit {
 public:
  void hurry(Instant now, Duration patience);
  /// Instant::max if nothing is hurried.
  [[nodiscard]] Instant next() const { return next_; }
  void on_left() { next_ = Instant::max(); }

 private:
  Instant next_ = Instant::max();
  Instant last_hurry_;
  /// Between two hurries, lately.
  Duration mean_gap_ = 1s;
};

}  // namespace perdure::store
