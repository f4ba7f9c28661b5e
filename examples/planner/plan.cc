#include "plan.h"

#include <fmt/format.h>

#include <cmath>
#include <fstream>

namespace planner {

void Route::measure(const Instance& instance) {
  load = length = 0;
  Node last = instance.depot;
  for (const Node stop : stops) {
    load += instance.demands[stop];
    length += instance.distance(last, stop);
    last = stop;
  }
  length += instance.distance(last, instance.depot);
}

double Plan::cost() const {
  double sum = 0;
  for (const Route& route : routes) sum += route.length;
  return sum;
}

long Plan::cents() const { return std::lround(cost()); }

std::string Plan::text() const {
  std::string text;
  for (int number = 0; const Route& route : routes) {
    text += fmt::format("Route #{}: {}\n", ++number, fmt::join(route.stops, " "));
  }
  const int decimals = cost() == std::floor(cost()) ? 0 : 2;
  return text + fmt::format("Cost {:.{}f}\n", cost(), decimals);
}

void Plan::save(const std::filesystem::path& path) const {
  std::ofstream file(path);
  file << text();
  file.close();
  if (file) return;
  const int error = errno;
  throw std::system_error(error, std::generic_category(), "cannot write " + path.string());
}

}  // namespace planner
