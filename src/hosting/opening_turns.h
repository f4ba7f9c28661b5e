#pragma once

#include <functional>
#include <list>

#include "io/timer.h"

namespace perdure::hosting {

/// Says when a restarted node may open the standby copies of a shard: late, and one shard at a
/// time. Nobody waits for those, and opening them would take cores and reads from the restart.
class OpeningTurns {
 public:
  /// The other nodes' restarts take about this long, and may share this node's host.
  static constexpr Duration wait_min = 1s;
  /// No log is trimmed meanwhile.
  static constexpr Duration wait_max = 10s;
  static constexpr Duration gap = 100ms;

  /// The first `prompt_turns` wait only while the node is busy.
  OpeningTurns(io::Loop& loop, int prompt_turns) : loop_(loop), prompt_turns_(prompt_turns) {}

  /// While this holds, only those that have waited for `wait_max` get a turn.
  void yield_to(std::function<bool()> is_node_busy) { is_node_busy_ = std::move(is_node_busy); }
  /// Dropping the Hold gives up the place. `on_turn` may do that.
  [[nodiscard]] Hold ask(Task on_turn);

 private:
  struct Waiter {
    Instant since;
    /// Empty once it has been called.
    Task on_turn;
  };

  void give_turn();

  io::Loop& loop_;
  int prompt_turns_;
  std::function<bool()> is_node_busy_ = [] { return false; };
  std::list<Waiter> waiters_;
  io::Timer timer_{loop_, [this] { give_turn(); }};
};

}  // namespace perdure::hosting
