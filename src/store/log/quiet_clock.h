#pragma once

#include <utility>

#include "base/time.h"

namespace perdure::store {

/// Times how long a replica has heard from no owner. Whatever it has acknowledged was sent before
/// that, so a lease that rests on it began before that too.
class QuietClock {
 public:
  /// An owner has sent something, or the replica is one.
  void on_heard() { has_heard_ = true; }
  /// Call it in each turn that follows, before anything is acknowledged. `now` is no earlier than
  /// what was heard, which spares a reading of the clock for each message.
  void on_turn(Instant now) {
    if (std::exchange(has_heard_, false)) heard_at_ = now;
  }
  [[nodiscard]] Duration quiet_at(Instant now) const {
    return has_heard_ ? Duration{} : now - heard_at_;
  }

 private:
  /// An earlier run of the node may have, until just now.
  bool has_heard_ = true;
  Instant heard_at_;
};

}  // namespace perdure::store
