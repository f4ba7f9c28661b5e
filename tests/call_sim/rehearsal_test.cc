#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include "tests/call_sim/node.h"
#include "tests/call_sim/services.h"
#include "tests/control/memory_store.h"

namespace perdure::call_sim {
namespace {

TEST(Rehearsal, OneThatIsDroppedBeforeItsRestoreBeginsReadsNoBlob) {
  spdlog::set_level(spdlog::level::off);
  sim::World world(1);
  Record record;
  testing::ControlData control;
  Shard shard(0, record);
  std::deque<NamesHost> replicas;
  for (std::size_t i = 0; i < replica_count; ++i) replicas.emplace_back(world, i, control).start();
  std::deque<ServerHost> servers;
  for (std::size_t i = 0; i < server_names.size(); ++i) {
    servers.emplace_back(world, i, server_names[i], record).start();
  }
  sim::Machine owner_host(world, "owner");
  sim::Machine heir_host(world, "heir");
  owner_host.start<Node>(replica_addresses()).take_over(shard);
  Node& heir = heir_host.start<Node>(replica_addresses());
  // Far enough past a checkpoint that a replica which lags has it.
  EXPECT_TRUE(world.clock.run_until(
      [&] { return shard.reported_checkpoints >= 2 && shard.log.size() >= shard.trimmed + 20; },
      30s));

  // The rehearsal's restore waits for its thread while the owner trims that checkpoint away.
  constexpr Duration wait = 30s;
  heir_host.set_job_latency({wait, wait});
  const Instant restore_begins = world.clock.now() + wait;
  heir.rehearse(shard);
  heir_host.set_job_latency({100us, 1ms});
  const std::size_t rehearsed = shard.log.size();
  EXPECT_TRUE(world.clock.run_until([&] { return shard.trimmed >= rehearsed; }, wait - 1s));
  heir.take_over(shard);
  const std::uint64_t checkpoints = shard.reported_checkpoints;
  owner_host.kill();
  world.clock.run_for(restore_begins + 750ms - world.clock.now());

  EXPECT_THAT(record.violations, ::testing::IsEmpty());
  EXPECT_EQ(record.counts["event: restored"], 1);
  // The first checkpoint comes at a random point of the interval.
  EXPECT_TRUE(world.clock.run_until([&] { return shard.reported_checkpoints > checkpoints; }, 3s));
  for (ServerHost& server : servers) server.crash(false);
}

}  // namespace
}  // namespace perdure::call_sim
