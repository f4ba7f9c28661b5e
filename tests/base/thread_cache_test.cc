#include "base/thread_cache.h"

#include <gtest/gtest.h>
#include <sys/mman.h>

#include <cstdint>
#include <thread>
#include <vector>

namespace perdure {
namespace {

thread_local ThreadCache<std::vector<int>> numbers;

TEST(ThreadCache, OnlyTheReleasingThreadsIsEmptied) {
  numbers->resize(3);
  std::jthread([] {
    numbers->resize(1000);
    release_thread_memory();
    EXPECT_EQ(numbers->capacity(), 0);
  }).join();
  EXPECT_EQ(numbers->size(), 3);
}

TEST(ThreadCache, TheStackBelowTheCallerGoesBackToTheHost) {
  std::jthread([] {
    const auto frame = reinterpret_cast<std::uintptr_t>(__builtin_frame_address(0));
    void* const deep = reinterpret_cast<void*>((frame - (256 << 10)) / 4096 * 4096);
    const auto is_resident = [&] {
      unsigned char state = 0;
      EXPECT_EQ(::mincore(deep, 1, &state), 0);
      return (state & 1) != 0;
    };
    ASSERT_EQ(::madvise(deep, 1, MADV_POPULATE_WRITE), 0);
    ASSERT_TRUE(is_resident());

    release_thread_memory();

    EXPECT_FALSE(is_resident());
  }).join();
}

}  // namespace
}  // namespace perdure
