#include "store/log/gathering.h"

#include <gtest/gtest.h>

namespace perdure::store {
namespace {

constexpr Duration period = 8ms;
constexpr int slots = 40;
constexpr Duration next_slot = slots * period;

/// A peer's round comes in every slot before `next_slot`, `delay(slot)` after it.
Gathering after_rounds(auto delay) {
  Gathering gathering;
  for (int slot = 0; slot < slots; ++slot) {
    gathering.on_round(NodeId{1}, slot * period, period, slot * period + delay(slot));
  }
  return gathering;
}

TEST(Gathering, ASyncWaitsForARoundOnlyAsLongAsThatUsuallyTakes) {
  const Gathering gathering = after_rounds([](int) { return 1ms; });
  EXPECT_GT(gathering.release(next_slot), next_slot + 1ms);
  EXPECT_LT(gathering.release(next_slot), next_slot + 1500us);
}

TEST(Gathering, ItWaitsNeitherBeforeTheSlotNorOnceTheRoundHasCome) {
  Gathering gathering = after_rounds([](int) { return 1ms; });
  EXPECT_EQ(gathering.release(next_slot - 1us), next_slot - 1us);
  gathering.on_round(NodeId{1}, next_slot, period, next_slot + 500us);
  EXPECT_EQ(gathering.release(next_slot), next_slot);
}

TEST(Gathering, OneSyncDoesNotWaitAfterARoundThatCouldNot) {
  Gathering gathering = after_rounds([](int) { return 1ms; });
  gathering.on_urgent_round();
  EXPECT_EQ(gathering.release(next_slot), next_slot);
  gathering.on_sync();
  EXPECT_GT(gathering.release(next_slot), next_slot + 1ms);
}

TEST(Gathering, APeerThatHasStoppedDelaysOneSync) {
  const Gathering gathering = after_rounds([](int) { return 1ms; });
  EXPECT_EQ(gathering.release(next_slot + period), next_slot + period);
}

TEST(Gathering, AnUnsteadyPeerLeavesAQuarterOfThePeriod) {
  const Gathering gathering = after_rounds([](int slot) { return slot % 4 == 0 ? 7ms : 1ms; });
  EXPECT_EQ(gathering.release(next_slot), next_slot + 6ms);
}

TEST(Gathering, ASlowPeerIsNotWaitedFor) {
  const Gathering gathering = after_rounds([](int) { return 5ms; });
  EXPECT_EQ(gathering.release(next_slot), next_slot);
}

}  // namespace
}  // namespace perdure::store
