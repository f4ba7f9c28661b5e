#pragma once

#include <filesystem>
#include <limits>
#include <vector>

namespace planner {

/// A place: its number in the .vrp file, less one. A .sol file uses the same numbers.
using Node = int;

/// A capacitated vehicle routing problem: serve each customer once, in round trips from the depot.
struct Instance {
  struct Point {
    double x = 0;
    double y = 0;
  };

  Node depot = 0;
  std::vector<double> demands;
  double capacity = 0;
  /// The limit on a route's length plus the service time of its stops.
  double duration_max = std::numeric_limits<double>::infinity();
  double service_time = 0;
  int vehicles = std::numeric_limits<int>::max();

  /// Row by row. Empty for a large instance with points, whose distances are worked out on demand.
  std::vector<double> weights;
  std::vector<Point> points;
  double (*metric)(double across, double up) = nullptr;

  [[nodiscard]] int size() const { return static_cast<int>(demands.size()); }

  [[nodiscard]] double distance(Node from, Node to) const {
    if (!weights.empty()) return weights[from * demands.size() + to];
    return metric(points[from].x - points[to].x, points[from].y - points[to].y);
  }

  [[nodiscard]] bool can_carry(double load) const { return load <= capacity + slack; }
  [[nodiscard]] bool can_drive(double length, std::size_t stops) const {
    return length + service_time * stops <= duration_max + slack;
  }
  /// How far such a route is over the limit.
  [[nodiscard]] double overtime(double length, std::size_t stops) const {
    return can_drive(length, stops) ? 0 : length + service_time * stops - duration_max;
  }

  /// Lets 0.1 + 0.2 fit in 0.3.
  static constexpr double slack = 1e-9;
};

/// Reads a CVRPLIB file, or throws a Rejection. TSPLIB rounds each distance between points to a
/// whole number, which `unrounded` turns off.
Instance read_instance(const std::filesystem::path& path, bool unrounded);

}  // namespace planner
