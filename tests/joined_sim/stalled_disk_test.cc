// Checkpoints and calls while one node's disk takes seconds for each write.

#include <gmock/gmock.h>

#include "store/open.h"
#include "tests/joined_sim/store_console.h"

namespace perdure::joined_sim {
namespace {

/// The parameter is the stalled node's place among the members of the one shard. 0 is its owner.
class StalledDisk : public ::testing::TestWithParam<int> {
 protected:
  static constexpr Duration interval = 5s;
  static constexpr std::size_t process_count = 12;

  void SetUp() override {
    ASSERT_TRUE(site.found());
    site.coordinator.kill();
    site.run_for(7s);
    shard = stores.view_of(0);
    ASSERT_EQ(shard.owner, NodeId{shard.config().members(0)});
  }
  void TearDown() override { EXPECT_THAT(site.record.violations, ::testing::IsEmpty()); }

  void stall() { site.hosts[shard.config().members(GetParam())].machine.set_disk_stall(1500ms); }

  /// The greatest age of a committed checkpoint within `span`, of which no more counts than has
  /// passed since `since`.
  Duration oldest_checkpoint(Duration span, Instant since = {}) {
    Duration oldest{};
    for (const Instant end = site.world.clock.now() + span; site.world.clock.now() < end;) {
      for (std::size_t process = 0; process < process_count; ++process) {
        remote::Request request;
        request.set_command(remote::Request::DESCRIBE);
        const Duration age(site.ask(process, request).value().process().checkpoint_age_ns());
        oldest = std::max(oldest, std::min(age, site.world.clock.now() - since));
      }
      site.run_for(100ms);
    }
    return oldest;
  }

  Site site{
      1,
      {.shards = 1,
       .servers = {"ledger-0"},
       .routines = std::vector(process_count, std::optional(call_sim::Routine{"ledger-0", 200ms})),
       .log_file_bytes = store::Options().log_file_bytes}};
  StoreConsole stores{site};
  coordinator::ShardView shard;
};

TEST_P(StalledDisk, MakesNoCheckpointLate) {
  stall();

  EXPECT_LT(oldest_checkpoint(25s) / 1ms, (interval + 1s) / 1ms);
}

TEST_P(StalledDisk, MakesNoFirstCheckpointLateAfterARestart) {
  for (Host& host : site.hosts) host.crash(true);
  for (Host& host : site.hosts) host.start();
  const Instant began = site.world.clock.now();
  site.run_for(1s);
  stall();

  EXPECT_LT(oldest_checkpoint(15s, began) / 1ms, (interval + 3s) / 1ms);
}

TEST_P(StalledDisk, MakesNoCheckpointLateAfterAMove) {
  const NodeId heir{shard.config().members(2)};
  stall();
  site.run_for(1s);
  ASSERT_TRUE(stores.hand_over(shard, heir));

  // The heir spreads those that are due over a second.
  EXPECT_LT(oldest_checkpoint(15s) / 1ms, (interval + 1500ms) / 1ms);
  EXPECT_EQ(stores.view_of(0).owner, heir);
}

INSTANTIATE_TEST_SUITE_P(Each, StalledDisk, ::testing::Values(0, 1, 3));

}  // namespace
}  // namespace perdure::joined_sim
