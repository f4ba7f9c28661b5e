#include <gmock/gmock.h>
#include <lz4.h>

#include <cmath>

#include "lab/workload/heap.h"
#include "lab/workload/request.h"
#include "lab/workload/settings.h"

namespace perdure::lab {
namespace {

using ::testing::DoubleNear;
using ::testing::Each;
using ::testing::HasSubstr;

const ProcessPlan one_mib{.heap_kib = {1024, 0, 1024}};

/// Rewrites one page, and then puts its old bytes back, as a faulty restore would.
void make_one_page_stale(Heap& heap, Chance& chance) {
  const std::vector<char> before(heap.bytes().begin(), heap.bytes().end());
  heap.rewrite(1, chance);
  std::ranges::copy(before, heap.bytes().begin());
}

TEST(Heap, IsIntactAfterRewritesAndHasItsShareInTheWorkingSet) {
  Chance chance(1);
  Heap heap(one_mib, chance);
  heap.rewrite(500, chance);
  EXPECT_EQ(heap.read_working_set().error, 0);
  EXPECT_EQ(heap.read_working_set().kib, 256);
  EXPECT_EQ(heap.read_everything().error, 0);
}

TEST(Heap, NoticesOneStalePageEvenOnceItIsOverwritten) {
  Chance chance(1);
  Heap heap(one_mib, chance);
  make_one_page_stale(heap, chance);
  EXPECT_NE(heap.read_working_set().error, 0);
  heap.rewrite(2000, chance);
  EXPECT_NE(heap.read_working_set().error, 0);
}

TEST(Heap, CompressesAlmostButNoBetterThanPlanned) {
  Chance chance(1);
  const Heap heap(one_mib, chance);
  const int size = static_cast<int>(heap.bytes().size());
  std::vector<char> packed(LZ4_compressBound(size));
  const double ratio =
      1.0 * size / LZ4_compress_default(heap.bytes().data(), packed.data(), size, size);
  EXPECT_LE(ratio, 2.0);
  EXPECT_GT(ratio, 1.8);
}

TEST(Chance, DrawsRanksWithZipfWeights) {
  for (const double skew : {0.0, 0.5, 0.99, 1.0, 2.0}) {
    Chance chance(7);
    constexpr int draws = 100'000;
    std::vector<double> shares(20);
    for (int i = 0; i < draws; ++i) shares.at(chance.zipf(20, skew)) += 1.0 / draws;
    EXPECT_THAT(shares, ::testing::Pointwise(DoubleNear(0.006), clipped_zipf(20, skew, 1))) << skew;
  }
}

TEST(Chance, ClipsTheHottestSharesAndSpreadsTheExcess) {
  EXPECT_THAT(clipped_zipf(3, 1, 0.45),
              ::testing::Pointwise(DoubleNear(1e-9), std::vector{0.45, 0.33, 0.22}));
  EXPECT_THAT(clipped_zipf(4, 1, 0.01), Each(DoubleNear(0.25, 1e-9)));
}

TEST(Chance, DrawsALognormalWithItsMedianAndCap) {
  Chance chance(3);
  std::vector<double> sizes(20'001);
  std::ranges::generate(sizes, [&] { return chance.draw({512, 1.2, 4096}); });
  std::ranges::sort(sizes);
  EXPECT_NEAR(sizes[10'000], 512, 20);
  EXPECT_NEAR(sizes[16'826], 512 * std::exp(1.2), 90);
  EXPECT_EQ(sizes.back(), 4096);
}

TEST(Settings, SurviveTheCommandLine) {
  Plan plan{.seed = UINT64_MAX, .scale = {.processes = 9, .servers = {1, 2, 3}}};
  plan.process = {5, {4, 5, 6}, 0.2, {10, 1, 20}, 3, 0.5, 7, 0.1, 3, 2, {30, 2, 40}};
  plan.calls = {6, 2, {1, 2, 3, 4, 5, 6, 7, 8}, {50, 3, 60}, 0.1, 0.2, 3, 0.3, 0.4, 10, 99};
  plan.leases = {7, 1.0 / 3};
  const auto settings = parse_settings(planner_arguments(plan));
  ASSERT_TRUE(settings);
  EXPECT_EQ(settings->plan, plan);
}

TEST(Settings, AMissingOrUnknownOneIsNamed) {
  std::vector<std::string> arguments = planner_arguments({});
  arguments.emplace_back("colour=3");
  EXPECT_THAT(parse_settings(arguments).error().message, HasSubstr("colour"));
  std::erase(arguments, "term_s=12");
  EXPECT_THAT(parse_settings(arguments).error().message, HasSubstr("term_s"));
}

TEST(CallLabel, IsReadBackFromItsTextAndNothingElseIs) {
  const CallLabel tag{12, 345, 0xfedcba9876543210};
  EXPECT_EQ(CallLabel::parse(tag.text()), tag);
  for (const char* text : {"", "1:2", "1:2:", "1:2:3:4", "a:2:3"}) {
    EXPECT_FALSE(CallLabel::parse(text)) << text;
  }
}

}  // namespace
}  // namespace perdure::lab
