#include "store/blobs/space.h"

#include <algorithm>
#include <numeric>
#include <utility>

#include "base/invariant.h"

namespace perdure::store {
namespace {

constexpr std::uint64_t file_bytes_max = 1ULL << 62;
/// Free space up to this, plus a part of what is in use, is kept for reuse.
constexpr std::uint64_t spare_bytes = 16 << 20;
constexpr std::uint64_t spare_divisor = 32;
/// Reads of the file wait while the file system takes an extent back.
constexpr std::uint64_t surplus_extent_bytes_max = 64 << 20;

}  // namespace

Space::Space(std::uint64_t file_bytes) {
  free_.add({0, file_bytes});
  bare_.add({file_bytes, file_bytes_max - file_bytes});
}

bool Space::claim(Extent extent) {
  if (!free_.take(extent)) return false;
  used_bytes_ += extent.size;
  return true;
}

std::vector<Extent> Space::take(std::span<const std::uint64_t> sizes) {
  std::vector<Extent> extents;
  while (!sizes.empty()) {
    const auto sum = [&](std::size_t count) {
      return std::reduce(sizes.begin(), sizes.begin() + count);
    };
    // Longer runs would save few writes, and would use up the holes that big blobs need.
    std::size_t count = 1;
    while (count < sizes.size() && sum(count + 1) <= write_bytes_max) ++count;
    std::optional<Extent> run = free_.take_best_fit(sum(count));
    while (!run && count > 1) {
      count /= 2;
      run = free_.take_best_fit(sum(count));
    }
    std::uint64_t offset = (run ? *run : bare_.take_best_fit(sum(count)).value()).offset;
    used_bytes_ += sum(count);
    for (const std::uint64_t size : sizes.first(count)) {
      extents.push_back({std::exchange(offset, offset + size), size});
    }
    sizes = sizes.subspan(count);
  }
  least_free_bytes_ = std::min(least_free_bytes_, free_.bytes());
  return extents;
}

void Space::release(Extent extent) {
  free_.add(extent);
  used_bytes_ -= extent.size;
}

std::vector<Extent> Space::take_surplus() {
  const std::uint64_t needed = free_.bytes() - least_free_bytes_;
  std::vector<Extent> surplus = take_all_but(needed + spare_bytes + used_bytes_ / spare_divisor);
  least_free_bytes_ = free_.bytes();
  return surplus;
}

std::vector<Extent> Space::take_all_but(std::uint64_t bytes) {
  std::vector<Extent> surplus;
  while (free_.bytes() > bytes) {
    bare_.add(surplus.emplace_back(free_.take_up_to(surplus_extent_bytes_max)));
  }
  least_free_bytes_ = std::min(least_free_bytes_, free_.bytes());
  return surplus;
}

void Space::put_back(Extent extent) {
  INVARIANT(bare_.take(extent));
  free_.add(extent);
}

}  // namespace perdure::store
