#include "node/memory_room.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <list>
#include <span>

#include "node/bedtime.h"
#include "sim/machine.h"

namespace perdure::node {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using Claim = MemoryRoom::Claim;

constexpr std::uint64_t mib = 1 << 20;

/// Its processes may hold 950 MiB, of which new ones leave 190.
struct Node {
  explicit Node(sim::Machine& machine, MemoryRoom::Size size = {1000 * mib, 0.2})
      : room(machine.loop(), std::move(size)) {}

  /// Each is younger than the one before.
  Claim& add(const std::string& fleet, std::uint64_t limit_bytes = 0) {
    const Duration born = claims.size() * 1s;
    return claims.emplace_back(
        room, Claim::Holder{.fleet = fleet,
                            .limit_bytes = limit_bytes,
                            .born = [born] { return born; },
                            .can_stop = [] { return true; },
                            .evict = [this, fleet](auto) { evicted.push_back(fleet); }});
  }

  /// How many of a fleet start, if each loads to `bytes` before the next asks.
  int fill(const std::string& fleet, std::uint64_t bytes) {
    for (int count = 0;; ++count) {
      Claim& claim = add(fleet);
      if (!claim.try_start()) return count;
      claim.on_weighed(bytes);
      claim.on_loaded();
    }
  }

  MemoryRoom room;
  std::list<Claim> claims;
  std::vector<std::string> evicted;
};

class Memory : public ::testing::Test {
 protected:
  sim::World world{1};
  sim::Machine machine{world, "a"};
  Node& node = machine.start<Node>();
};

TEST_F(Memory, NewProcessesLeaveRoomThatResumesMayUse) {
  EXPECT_EQ(node.fill("planner-", 100 * mib), 7);
  EXPECT_THAT(node.claims.back().explain(), HasSubstr("190 MiB are kept for a rack's loss"));
  EXPECT_FALSE(node.room.is_reserve_used());
  EXPECT_TRUE(node.add("planner-").request(100 * mib));
  EXPECT_TRUE(node.add("planner-").request(100 * mib));
  EXPECT_FALSE(node.add("planner-").request(100 * mib));
  EXPECT_TRUE(node.room.is_reserve_used());
  world.clock.run_for(1min);
  EXPECT_EQ(node.room.waiting(), 2);
  EXPECT_THAT(node.evicted, ElementsAre());
}

TEST_F(Memory, AHighLimitTakesNoRoomOnceTheFleetIsKnown) {
  int at_once = 0;
  while (node.add("small-", 8192 * mib).try_start()) ++at_once;
  EXPECT_EQ(at_once, 8);
  node.claims.front().on_weighed(2 * mib);
  node.claims.front().on_loaded();
  while (node.add("small-", 8192 * mib).try_start()) ++at_once;
  EXPECT_EQ(at_once, 380);
}

TEST_F(Memory, AFleetThatLoadsSlowlyIsJudgedByItsFullSize) {
  std::vector<Claim*> loading;
  const auto admit = [&] {
    while (node.add("slow-").try_start()) loading.push_back(&node.claims.back());
  };
  for (std::uint64_t bytes = 5 * mib; bytes <= 90 * mib; bytes += 5 * mib) {
    admit();
    for (Claim* claim : loading) claim->on_weighed(bytes);
    world.clock.run_for(2s);
  }
  world.clock.run_for(1min);
  admit();

  EXPECT_EQ(loading.size(), 8);
}

TEST_F(Memory, AFleetThatNeverWaitsIsKnownOnceItHasStoppedGrowing) {
  while (node.add("busy-").try_start()) node.claims.back().on_weighed(2 * mib);
  EXPECT_FALSE(node.claims.back().try_start());
  world.clock.run_for(4s);
  EXPECT_TRUE(node.claims.back().try_start());
}

TEST_F(Memory, AFleetThatWeighsNothingIsKnownToo) {
  while (node.add("light-").try_start()) node.claims.back().on_loaded();
  node.claims.front().on_weighed(0);
  EXPECT_TRUE(node.claims.back().try_start());
}

TEST_F(Memory, ASmallProcessPassesAFleetThatDoesNotFit) {
  EXPECT_EQ(node.fill("large-", 300 * mib), 2);
  EXPECT_TRUE(node.add("report").try_start());
}

TEST_F(Memory, RoomThatIsFreedGoesToAResumeFirst) {
  ASSERT_TRUE(node.add("a").request(600 * mib));
  ASSERT_TRUE(node.add("b").request(300 * mib));
  Claim& resume = node.add("c");
  EXPECT_FALSE(resume.request(600 * mib));
  node.claims.pop_front();
  EXPECT_FALSE(node.add("d").try_start());
  world.clock.run_for(1ms);
  EXPECT_TRUE(resume.is_granted());
}

TEST_F(Memory, ASuccessorMayUseTheReserveAndCountsAsItsPredecessorWhileItLoads) {
  ASSERT_TRUE(node.add("a").request(600 * mib));
  Claim& successor = node.add("b");
  ASSERT_TRUE(successor.request(300 * mib, Claim::Purpose::succession));
  successor.on_weighed(5 * mib);
  Claim& next = node.add("c");
  EXPECT_FALSE(next.request(300 * mib, Claim::Purpose::succession));

  world.clock.run_for(9s);
  EXPECT_FALSE(next.is_granted());
  world.clock.run_for(3s);
  EXPECT_TRUE(next.is_granted());
}

TEST_F(Memory, RoomThatIsPassedOnGoesToNobodyInLine) {
  Claim& old = node.add("a");
  ASSERT_TRUE(old.request(600 * mib));
  Claim& waiter = node.add("b");
  ASSERT_FALSE(waiter.request(600 * mib));

  old.pass_to({.fleet = "a", .born = [] { return 1h; }});
  old.on_weighed(5 * mib);
  world.clock.run_for(2s);

  EXPECT_FALSE(waiter.is_granted());
}

TEST_F(Memory, GrowthEvictsTheYoungestAndNoMoreThanItMust) {
  for (const char* name : {"a", "b", "c", "d"}) ASSERT_TRUE(node.add(name).request(200 * mib));
  node.claims.front().on_weighed(600 * mib);
  world.clock.run_for(1min);
  EXPECT_THAT(node.evicted, ElementsAre("c", "d"));
}

TEST_F(Memory, AnOlderOneThatArrivesTakesAYoungerOnesPlaceAndKeepsItForATurn) {
  Claim& old = node.add("old");
  ASSERT_TRUE(node.add("young").request(600 * mib));
  ASSERT_FALSE(node.add("youngest").request(600 * mib));
  EXPECT_FALSE(old.request(600 * mib));
  world.clock.run_for(2s);
  ASSERT_THAT(node.evicted, ElementsAre("young"));

  node.claims.erase(std::next(node.claims.begin()));
  world.clock.run_for(MemoryRoom::turn - 2s);
  EXPECT_TRUE(old.is_granted());
  EXPECT_THAT(node.evicted, ElementsAre("young"));
  world.clock.run_for(4s);
  EXPECT_THAT(node.evicted, ElementsAre("young", "old"));
}

TEST_F(Memory, AnOlderOneThatHasHadItsTurnWaitsForTheNext) {
  Claim& old = node.add("old");
  ASSERT_TRUE(node.add("young").request(600 * mib));
  EXPECT_FALSE(old.request(600 * mib, Claim::Purpose::take_turn));
  world.clock.run_for(MemoryRoom::turn - 2s);
  EXPECT_THAT(node.evicted, ElementsAre());

  world.clock.run_for(4s);
  EXPECT_THAT(node.evicted, ElementsAre("young"));
}

TEST_F(Memory, OneThatCannotFitHoldsUpNoOther) {
  ASSERT_TRUE(node.add("busy").request(600 * mib));
  world.clock.run_for(1min);
  ASSERT_FALSE(node.add("large").request(600 * mib));

  Claim& small = node.add("small");
  std::ignore = small.request(100 * mib);
  world.clock.run_for(1ms);

  EXPECT_TRUE(small.is_granted());
}

TEST_F(Memory, OneThatIsLargerThanItsNodeRunsAlone) {
  EXPECT_TRUE(node.add("huge").request(2000 * mib));
  world.clock.run_for(1min);
  EXPECT_THAT(node.evicted, ElementsAre());
  EXPECT_FALSE(node.add("other").try_start());
}

TEST_F(Memory, WithoutAShareItTakesWhatTheHostHasFreeAndEvictsNothing) {
  std::uint64_t free = 500 * mib;
  sim::Machine other{world, "b"};
  Node& guest = other.start<Node>(MemoryRoom::Size{.free_on_host = [&] { return free; }});
  EXPECT_EQ(guest.fill("planner-", 100 * mib), 4);
  free = 0;
  world.clock.run_for(1min);
  EXPECT_FALSE(guest.claims.back().try_start());
  EXPECT_THAT(guest.evicted, ElementsAre());
  free = 200 * mib;
  world.clock.run_for(2s);
  EXPECT_TRUE(guest.claims.back().try_start());
}

class Sleepers : public Memory {
 protected:
  /// It keeps 10 MiB.
  Claim& add_sleeper(std::uint64_t bytes) {
    const int number = static_cast<int>(node.claims.size());
    Claim& claim = node.claims.emplace_back(
        node.room, Claim::Holder{.born = [number] { return number * 1s; },
                                 .can_stop = [] { return true; },
                                 .evict = [](auto) { ADD_FAILURE(); },
                                 .on_admitted = [this, number] { admitted.push_back(number); }});
    EXPECT_TRUE(claim.request(10 * mib, Claim::Purpose::sleep));
    claim.on_weighed(bytes, bytes - 10 * mib);
    claim.on_asleep();
    return claim;
  }

  std::vector<int> admitted;
};

TEST_F(Sleepers, NoneIsStoppedOrHurriedForPagesThatAreOnlyClaimed) {
  std::vector<Claim*> fleet(12);
  for (Claim*& claim : fleet) claim = &add_sleeper(100 * mib);
  for (Claim* claim : fleet) std::ignore = claim->try_wake();
  // As after a restart, each turns out to hold a little more than it did.
  for (Claim* claim : fleet) claim->on_weighed(105 * mib, 90 * mib);
  ASSERT_GT(node.room.held(), node.room.capacity());

  world.clock.run_for(1min);
  EXPECT_TRUE(node.room.is_short());
  EXPECT_FALSE(node.room.needs_pages());

  for (Claim* claim : std::span(fleet).first(8)) claim->on_weighed(105 * mib, 0);
  EXPECT_TRUE(node.room.needs_pages());
}

TEST_F(Sleepers, WakesWaitInLineAndNeverOverrunTheNode) {
  for (int count = 0; count < 20; ++count) add_sleeper(200 * mib);
  EXPECT_EQ(node.room.held(), 200 * mib);
  EXPECT_FALSE(node.room.is_short());

  EXPECT_EQ(std::ranges::count_if(node.claims, [](Claim& claim) { return claim.try_wake(); }), 3);
  world.clock.run_for(5s);
  EXPECT_TRUE(node.room.is_short());
  EXPECT_THAT(admitted, ElementsAre());

  node.claims.front().on_asleep();
  node.claims.erase(std::next(node.claims.begin(), 3));
  node.claims.erase(std::next(node.claims.begin()));
  world.clock.run_for(1ms);
  EXPECT_THAT(admitted, ElementsAre(4, 5, 6));
  EXPECT_LE(node.room.held(), node.room.capacity());
}

TEST_F(Sleepers, OneThatDoesNotFitLetsOthersPassAndWakesOnceItIsAlone) {
  ASSERT_TRUE(add_sleeper(500 * mib).try_wake());
  EXPECT_FALSE(add_sleeper(945 * mib).try_wake());
  EXPECT_FALSE(add_sleeper(100 * mib).try_wake());
  world.clock.run_for(12s);
  EXPECT_THAT(admitted, ElementsAre(2));

  node.claims.front().on_asleep();
  node.claims.back().on_asleep();
  world.clock.run_for(1ms);
  EXPECT_THAT(admitted, ElementsAre(2, 1));
}

TEST_F(Sleepers, AnOverfullNodeEvictsNobodyWhileAnIdleProcessMayYetSleep) {
  Claim& idle = node.claims.emplace_back(
      node.room, Claim::Holder{.born = [] { return 0s; }, .idle_since = [] { return Instant{}; }});
  ASSERT_TRUE(idle.request(600 * mib));
  Claim& young = node.add("young");
  ASSERT_TRUE(young.request(100 * mib));
  young.on_weighed(600 * mib);

  world.clock.run_for(5s);
  EXPECT_THAT(node.evicted, ElementsAre());
  world.clock.run_for(6s);
  EXPECT_THAT(node.evicted, ElementsAre("young"));
}

TEST_F(Sleepers, YoungerProcessesThatNeverSleepKeepOneFromWakingForOnlySoLong) {
  Claim& sleeper = add_sleeper(400 * mib);
  for (const char* name : {"elder", "middle", "youngest"})
    ASSERT_TRUE(node.add(name).request(250 * mib));
  ASSERT_FALSE(sleeper.try_wake());

  world.clock.run_for(4min);
  EXPECT_THAT(node.evicted, ElementsAre());
  world.clock.run_for(2min);
  ASSERT_THAT(node.evicted, ElementsAre("youngest"));

  node.claims.pop_back();
  EXPECT_FALSE(node.add("youngest").request(250 * mib));
  world.clock.run_for(1ms);
  EXPECT_THAT(admitted, ElementsAre(0));
}

TEST_F(Sleepers, AnOlderProcessThatNeverSleepsMakesWayToo) {
  ASSERT_TRUE(node.add("elder").request(700 * mib));
  ASSERT_FALSE(add_sleeper(400 * mib).try_wake());

  world.clock.run_for(MemoryRoom::turn + 2s);
  ASSERT_THAT(node.evicted, ElementsAre("elder"));
  node.claims.pop_front();
  world.clock.run_for(1ms);

  EXPECT_THAT(admitted, ElementsAre(1));
}

TEST_F(Sleepers, AResumeGetsItsTurnAmongWakes) {
  Claim& first = add_sleeper(600 * mib);
  Claim& second = add_sleeper(600 * mib);
  ASSERT_TRUE(first.try_wake());
  Claim& resume = node.add("resume");
  ASSERT_FALSE(resume.request(600 * mib));
  ASSERT_FALSE(second.try_wake());

  first.on_asleep();
  world.clock.run_for(1ms);

  EXPECT_TRUE(resume.is_granted());
  EXPECT_THAT(admitted, ElementsAre());
}

TEST_F(Sleepers, AWakeWaitsForOneThatNapsToGiveUpItsPages) {
  Claim& napper = add_sleeper(600 * mib);
  ASSERT_TRUE(napper.try_wake());
  napper.on_weighed(600 * mib, 10 * mib);
  napper.on_asleep(true);

  EXPECT_FALSE(add_sleeper(600 * mib).try_wake());
  napper.on_weighed(600 * mib, 590 * mib);
  world.clock.run_for(1ms);
  EXPECT_THAT(admitted, ElementsAre(1));
}

TEST(Bedtime, PatienceDoublesWhileSleepsAreTooShortToRepayTheirReads) {
  Bedtime bedtime;
  Instant now;
  const auto sleep = [&](Duration length, std::uint64_t absent_before) {
    bedtime.on_asleep(now, absent_before, 160 * mib);
    bedtime.on_awake(now += length);
  };
  sleep(5s, 0);
  EXPECT_EQ(bedtime.patience(157 * mib), 10s);
  EXPECT_EQ(bedtime.patience(0), 20s);
  sleep(5s, 0);
  EXPECT_EQ(bedtime.patience(0), 40s);
  sleep(1h, 0);
  EXPECT_EQ(bedtime.patience(0), 10s);
}

}  // namespace
}  // namespace perdure::node
