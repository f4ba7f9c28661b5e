#include "lab/workload/matrix.h"

#include <array>
#include <cstdlib>
#include <vector>

#include "lab/workload/chance.h"

namespace perdure::lab {

void write_matrix(std::ostream& out, int places, std::uint64_t seed) {
  constexpr std::uint64_t side = 10'000;
  Chance chance(seed);
  std::vector<std::array<std::int32_t, 2>> points(places);
  for (auto& point : points) {
    for (std::int32_t& along : point) along = static_cast<std::int32_t>(chance.below(side));
  }
  std::vector<std::int32_t> row;
  for (const auto& [x, y] : points) {
    row.clear();
    for (const auto& [u, v] : points) row.push_back(std::abs(x - u) + std::abs(y - v));
    row.insert(row.end(), {x, y});
    out.write(reinterpret_cast<const char*>(row.data()),
              static_cast<std::streamsize>(row.size() * sizeof row.front()));
  }
}

}  // namespace perdure::lab
