#include <gtest/gtest.h>

#include "site/etcd/opening.h"

namespace perdure::site {
namespace {

constexpr std::uint64_t mib = 1 << 20;

TEST(EtcdOpening, MemoryIsJudgedByTheSizeOfTheData) {
  EXPECT_FALSE((Opening{.data_bytes = 0, .memory_bytes = 100 * mib}.is_runaway()));
  EXPECT_TRUE((Opening{.data_bytes = 62 * mib, .memory_bytes = 1024 * mib}.is_runaway()));
  EXPECT_FALSE((Opening{.data_bytes = 400 * mib, .memory_bytes = 2048 * mib}.is_runaway()));
}

TEST(EtcdOpening, OnlyALongComputationCountsAndNoWait) {
  EXPECT_TRUE((Opening{.cpu_time = 61s, .age = 70s}.is_runaway()));
  EXPECT_FALSE((Opening{.cpu_time = 1s, .age = 1h}.is_runaway()));
  EXPECT_FALSE((Opening{.cpu_time = 2min, .age = 2h}.is_runaway()));
}

}  // namespace
}  // namespace perdure::site
