#pragma once

#include <cstdint>
#include <optional>
#include <random>
#include <vector>

#include "plan.h"

namespace planner {

/// Looks for any plan that keeps every rule, for a matrix that forbids most arcs. Moving stops
/// about rarely finds one there. This takes or drops one arc at a time, and draws the consequences.
class Backtracker {
 public:
  /// Arcs of `forbidden` or longer are not used.
  Backtracker(const Instance& instance, double forbidden, std::uint64_t seed);

  /// One more short attempt. Each starts at the stops where the earlier ones came to grief.
  std::optional<Plan> attempt();
  /// False once there is nothing left to try.
  [[nodiscard]] bool has_hope() const { return has_hope_; }
  /// The arcs that it has looked at, as a measure of time.
  [[nodiscard]] std::int64_t work() const { return work_; }

 private:
  static constexpr Node none = -1;

  struct Arc {
    Node from;
    Node to;
  };
  /// Stops that are joined. It is kept at both its ends, with any legs to and from the depot.
  struct Chain {
    Node first;
    Node last;
    int stops = 1;
    double load = 0;
    double length = 0;
  };
  struct State {
    /// Neither taken nor dropped.
    std::vector<Arc> open;
    std::vector<Node> next;
    std::vector<Node> previous;
    std::vector<Chain> chains;
    int departures = 0;
    int returns = 0;
    /// The capacity that finished routes may still leave unused.
    double spare = 0;
  };

  [[nodiscard]] Chain joined(const State& state, Arc arc) const;
  [[nodiscard]] double waste_of(const State& state, Arc arc, const Chain& chain) const;
  [[nodiscard]] bool allows(const State& state, Arc arc) const;
  void take(State& state, Arc arc) const;
  /// Drops what cannot be taken, and takes what must be. False at a dead end.
  bool deduce(State& state);
  /// An open arc of the stop that has the least choice, for the trouble that it has made.
  std::size_t choose(const State& state);
  std::optional<Plan> explore(State state);
  [[nodiscard]] Plan plan_of(const State& state) const;

  const Instance& instance_;
  std::mt19937_64 random_;
  State start_;
  /// For each stop: its open arcs, as `deduce` left them, and the dead ends that it has caused.
  std::vector<int> ways_out_;
  std::vector<int> ways_in_;
  std::vector<double> troubles_;
  int attempts_ = 0;
  int dead_ends_left_ = 0;
  std::int64_t work_ = 0;
  bool has_hope_ = true;
};

}  // namespace planner
