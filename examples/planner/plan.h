#pragma once

#include <string>
#include <vector>

#include "instance.h"

namespace planner {

/// One vehicle's round trip. The depot is not among its stops.
struct Route {
  std::vector<Node> stops;
  double load = 0;
  double length = 0;

  /// Brings the load and the length up to date with the stops.
  void measure(const Instance& instance);
};

struct Plan {
  std::vector<Route> routes;

  [[nodiscard]] double cost() const;
  /// The carrier's price: a cent for each unit of distance.
  [[nodiscard]] long cents() const;
  /// In CVRPLIB's .sol format.
  [[nodiscard]] std::string text() const;
  void save(const std::filesystem::path& path) const;
};

}  // namespace planner
