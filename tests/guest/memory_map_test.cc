#include "guest/memory/memory_map.h"

#include <gtest/gtest.h>

#include <random>

namespace perdure::guest {
namespace {

constexpr Address pages_max = 300;

std::optional<Address> find_free_slowly(const MemoryMap& map, std::uint64_t size, Range bounds) {
  for (Address end = bounds.end; end >= bounds.start + size; end -= page_bytes) {
    if (map.is_free({end - size, end})) return end - size;
  }
  return std::nullopt;
}

TEST(MemoryMap, ItsGapsAndTotalsAgreeWithAWalkOverItsRegions) {
  std::mt19937_64 chance(1);
  const auto some_pages = [&](std::uint64_t count_max) {
    const Address start = (1 + chance() % pages_max) * page_bytes;
    return Range{start, start + (1 + chance() % count_max) * page_bytes};
  };
  MemoryMap map;
  for (int step = 0; step < 20'000; ++step) {
    Region region{some_pages(8), static_cast<int>(chance() % 4)};
    if (chance() % 4 == 0) region.file = FileView{.id = FileId{1, 2}};
    chance() % 3 == 0 ? map.erase(region.range) : map.insert(region);

    const std::uint64_t size = some_pages(12).size();
    const Range bounds = some_pages(pages_max);
    ASSERT_EQ(map.find_free(size, bounds), find_free_slowly(map, size, bounds)) << step;
    std::uint64_t charged = 0;
    std::uint64_t data = 0;
    for (const auto& [start, each] : map.regions()) {
      charged += each.is_charged() ? each.range.size() : 0;
      data += each.is_data() ? each.range.size() : 0;
    }
    ASSERT_EQ(std::pair(map.charged_bytes(), map.data_bytes()), std::pair(charged, data)) << step;
  }
}

TEST(MemoryMap, AWindowIsDroppedWithItsLastPage) {
  constexpr Address window = 3 * image::SharedPages::window_bytes;
  const Region shared{{page_bytes, 3 * page_bytes},
                      PROT_READ,
                      FileView{.id = image::shared_pages_id, .offset = window}};
  MemoryMap map;
  map.insert(shared);
  map.insert(shared);
  map.erase({page_bytes, 2 * page_bytes});
  EXPECT_TRUE(map.take_dropped_windows().empty());

  map.insert({{0, 4 * page_bytes}});

  EXPECT_EQ(map.take_dropped_windows(), std::set{window});
}

}  // namespace
}  // namespace perdure::guest
