#include <gtest/gtest.h>

#include "tests/call_sim/seeds.h"
#include "tests/joined_sim/ordeal.h"

namespace perdure::joined_sim {
namespace {

TEST(RandomFaults, ChosenSeedsPass) {
  call_sim::Counts totals =
      call_sim::run_each_seed(16, [](std::uint64_t seed) { return Ordeal(seed).run(); });
  if (call_sim::are_seeds_chosen()) return;
  for (const char* path :
       {"fault: old disk", "fault: empty disk", "a node crashed just before it synced a file",
        "a power cut lost writes to a node's folder", "a restored checkpoint held calls in flight",
        "the end of a turn was replayed", "an observer read the balance",
        "an observer read a journal", "a planned move began"}) {
    EXPECT_GT(totals[path], 0) << path;
  }
}

TEST(RandomFaults, RepeatExactlyForASeed) {
  const auto digest_of = [](std::uint64_t seed) {
    Ordeal ordeal(seed);
    ordeal.run();
    return ordeal.digest();
  };
  std::set<std::uint64_t> digests;
  for (std::uint64_t seed = 1; seed <= 2; ++seed) {
    const std::uint64_t first = digest_of(seed);
    EXPECT_EQ(digest_of(seed), first) << "seed " << seed;
    EXPECT_TRUE(digests.insert(first).second);
  }
}

}  // namespace
}  // namespace perdure::joined_sim
