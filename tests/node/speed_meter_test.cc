#include "node/speed_meter.h"

#include <gtest/gtest.h>

namespace perdure::node {
namespace {

/// Its node has two cores. It owns shard 0, follows shard 1, and owns the volume shard 2.
class Speed : public ::testing::Test {
 protected:
  store::AdminReply after_10_s(Duration node_cpu, Duration servers_cpu) {
    totals.at += 10s;
    totals.node_cpu += node_cpu;
    totals.servers_cpu += servers_cpu;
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

  SpeedMeter::Sample totals;

 private:
  SpeedMeter meter_;
  std::uint64_t records_ = 0;
};

TEST_F(Speed, TheSameRecordsWeighMoreOnASlowMachineAndMoreWithServers) {
  EXPECT_EQ(after_10_s(4s, 0s).shards(0).use().millicores(), 30);

  const store::AdminReply quick = after_10_s(4s, 3s);
  EXPECT_EQ(quick.shards(0).use().millicores(), 30 + 100);
  EXPECT_FALSE(quick.shards(1).has_use());
  EXPECT_EQ(quick.shards(2).use().millicores(), 100 + 300);
  EXPECT_EQ(quick.size().millicores(), 2000);

  EXPECT_EQ(after_10_s(8s, 3s).shards(0).use().millicores(), 30 + 200);
}

}  // namespace
}  // namespace perdure::node
