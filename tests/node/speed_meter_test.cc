#include "node/speed_meter.h"

#include <gtest/gtest.h>

namespace perdure::node {
namespace {

/// Its node has two cores. It owns shard 0, follows shard 1, and owns the volume shard 2.
class Speed : public ::testing::Test {
 protected:
  store::AdminReply after_10_s(Duration node_cpu, std::uint64_t busy, std::uint64_t stolen) {
    totals_ = {totals_.at + 10s, totals_.node_cpu + node_cpu, totals_.busy + busy,
               totals_.stolen + stolen};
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
    meter_.correct(totals_, reply);
    return reply;
  }

 private:
  SpeedMeter meter_;
  SpeedMeter::Sample totals_;
  std::uint64_t records_ = 0;
};

TEST_F(Speed, TheSameRecordsWeighMoreOnASlowMachineAndMoreWithServers) {
  EXPECT_EQ(after_10_s(4s, 0, 0).shards(0).use().millicores(), 30);

  const store::AdminReply quick = after_10_s(4s, 1000, 0);
  EXPECT_EQ(quick.shards(0).use().millicores(), 30 + 100);
  EXPECT_FALSE(quick.shards(1).has_use());
  EXPECT_EQ(quick.shards(2).use().millicores(), 200);
  EXPECT_EQ(quick.size().millicores(), 2000);

  EXPECT_EQ(after_10_s(8s, 1000, 0).shards(0).use().millicores(), 30 + 200);
}

TEST_F(Speed, StolenTimeShrinksTheNodeOnlyIfItLasts) {
  for (int round = 0; round < 50; ++round) after_10_s(1s, 1000, 0);
  EXPECT_GT(after_10_s(1s, 750, 250).size().millicores(), 1900);

  for (int round = 0; round < 50; ++round) after_10_s(1s, 750, 250);
  EXPECT_NEAR(after_10_s(1s, 750, 250).size().millicores(), 1500, 10);
}

}  // namespace
}  // namespace perdure::node
