#include "node/speed_meter.h"

#include <gtest/gtest.h>
#include <sched.h>

#include <thread>

namespace perdure::node {
namespace {

/// Its node has two cores. It owns shard 0, follows shard 1, and owns the volume shard 2.
class Speed : public ::testing::Test {
 protected:
  store::AdminReply after_10_s(Duration node_cpu, Duration servers_cpu, std::uint64_t idle_ticks) {
    totals.at += 10s;
    totals.node_cpu += node_cpu;
    totals.servers_cpu += servers_cpu;
    totals.pool.all_ticks += 4000;
    totals.pool.idle_ticks += idle_ticks;
    records_ += 1000;
    store::AdminReply reply;
    reply.mutable_size()->set_millicores(2000);
    for (const std::uint64_t shard : {0, 1, 2}) {
      store::ShardStatus& status = *reply.add_shards();
      status.mutable_config()->set_shard(shard);
      status.mutable_config()->set_shard_count(2);
      status.set_owned(shard != 1);
      status.set_head_index(shard == 1 ? 8 * records_ : records_);
    }
    reply.mutable_shards(0)->mutable_use()->set_millicores(30);
    meter_.correct(totals, reply);
    return reply;
  }

  SpeedMeter::Sample totals{.pool = {.id = 7, .cores = 4}};

 private:
  SpeedMeter meter_;
  std::uint64_t records_ = 0;
};

TEST_F(Speed, TheSameRecordsWeighMoreOnASlowMachineAndMoreWithServers) {
  EXPECT_EQ(after_10_s(4s, 0s, 0).shards(0).use().millicores(), 30);

  const store::AdminReply quick = after_10_s(4s, 3s, 0);
  EXPECT_EQ(quick.shards(0).use().millicores(), 30 + 100);
  EXPECT_FALSE(quick.shards(1).has_use());
  EXPECT_EQ(quick.shards(2).use().millicores(), 100 + 300);
  EXPECT_EQ(quick.size().millicores(), 2000);

  EXPECT_EQ(after_10_s(8s, 3s, 0).shards(0).use().millicores(), 30 + 200);
}

TEST_F(Speed, AllTheHostsTimeThatIsNotIdleIsTaken) {
  EXPECT_FALSE(after_10_s(1s, 0s, 0).has_cpu());

  totals.pool.stolen_ticks += 500;
  const store::CpuStatus cpu = after_10_s(1s, 0s, 1000).cpu();

  EXPECT_EQ(cpu.pool(), 7);
  EXPECT_EQ(cpu.millicores(), 4000);
  EXPECT_EQ(cpu.taken_millicores(), 3000);
  EXPECT_EQ(cpu.stolen_millicores(), 500);
}

TEST_F(Speed, AQuotaThatIsUsedUpFillsANodeOnAnIdleHost) {
  totals.pool.quota_cores = 0.5;
  after_10_s(1s, 0s, 0);
  totals.pool.quota_used += 5s;

  const store::CpuStatus cpu = after_10_s(1s, 0s, 3500).cpu();

  EXPECT_EQ(cpu.millicores(), 500);
  EXPECT_EQ(cpu.taken_millicores(), 500);
}

TEST(CpuPool, IsOfTheCoresThatTheProcessMayUse) {
  const CpuPool all = sample_cpu_pool();
  CpuPool one;
  std::jthread([&] {
    cpu_set_t cores;
    CPU_ZERO(&cores);
    CPU_SET(::sched_getcpu(), &cores);
    ASSERT_EQ(::sched_setaffinity(0, sizeof cores, &cores), 0);
    one = sample_cpu_pool();
  }).join();

  EXPECT_EQ(one.cores, 1);
  EXPECT_EQ(one.id == all.id, all.cores == 1);
  EXPECT_GT(one.all_ticks, one.idle_ticks);
  EXPECT_EQ(sample_cpu_pool().id, all.id);
}

}  // namespace
}  // namespace perdure::node
