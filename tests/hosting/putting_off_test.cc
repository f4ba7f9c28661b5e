#include <fcntl.h>
#include <gmock/gmock.h>

#include "tests/hosting/site.h"

namespace perdure::hosting::testing {
namespace {

struct Standbys : ::testing::Test {
  void TearDown() override { EXPECT_EQ(site.wrong_replies(), 0); }

  /// As the owner has heard.
  volumes::CopyState copy_on(std::uint64_t node) { return site.describe(0).copies().at(node); }

  /// Until records of that node's copy are in its spool, and no longer in the log.
  [[nodiscard]] bool await_long_spool(std::uint64_t node) {
    std::optional<volumes::CopyState> first;
    for (int tries = 0; tries < 300; ++tries, site.run_for(50ms)) {
      const volumes::CopyState copy = copy_on(node);
      if (!first || first->spooled() == 0 || first->flushed() != copy.flushed()) first = copy;
      if (copy.spooled() > first->spooled()) return true;
    }
    return false;
  }

  Site site{1};
};

TEST_F(Standbys, PutRecordsOffWhileTheirVolumeIsBusyAndApplyThemOnceItIsQuiet) {
  ASSERT_TRUE(await_long_spool(4));

  site.set_writes(0);
  site.run_for(4 * limits.summary_period);

  EXPECT_EQ(copy_on(4).spooled(), 0);
  EXPECT_EQ(copy_on(4).flushed(), site.describe(0).volume().replication().last().index());
}

TEST_F(Standbys, SpoolsAloneOutlastAPowerCutAndTheLossOfTheOtherCopies) {
  ASSERT_TRUE(await_long_spool(4));
  for (sim::Machine& node : site.nodes) node.cut_power();
  for (const std::size_t node : {1, 2, 3}) site.lose_copies(node);

  site.mend();

  EXPECT_TRUE(site.await_replies());
  EXPECT_TRUE(site.await_copies());
}

TEST_F(Standbys, WhoseSpoolsHaveRottedInDifferentPlacesMakeThemWholeBetweenThem) {
  const auto spool_of = [&](int node) { return site.folder_of(node, 0) / "copy-spool"; };
  // Both flush during a pause, and so begin their spools at the same record.
  ASSERT_TRUE(site.await_copies());
  site.set_writes(0);
  site.run_for(4 * limits.summary_period);
  site.set_writes(100);
  site.run_for(100ms);
  site.set_writes(0);
  site.run_for(50ms);
  const std::uint64_t last = site.describe(0).volume().replication().last().index();
  for (int waits = 0; waits < 100 && std::min(copy_on(3).flushed(), copy_on(4).flushed()) < last;
       ++waits)
    site.run_for(20ms);
  site.set_writes(50);
  // The log must have been trimmed past the rot.
  ASSERT_TRUE(await_long_spool(4));
  ASSERT_TRUE(copy_on(3).spooled() > 0 && copy_on(3).flushed() == copy_on(4).flushed());
  for (sim::Machine& node : site.nodes) node.cut_power();
  for (const std::size_t node : {1, 2}) site.lose_copies(node);
  for (const auto& [node, offset] : {std::pair(3, 10), std::pair(4, 700)}) {
    ASSERT_GT(file_size(spool_of(node)), offset);
    ASSERT_TRUE(write_at(open_file(spool_of(node), O_WRONLY).value().get(), offset, "rotten"));
  }

  site.mend();

  EXPECT_TRUE(site.await_replies());
  EXPECT_TRUE(site.await_copies());
}

TEST_F(Standbys, AnHeirAppliesItsSpoolWhileTheServersStillRun) {
  ASSERT_TRUE(await_long_spool(4));
  const std::uint64_t spooled = copy_on(4).spooled();

  site.hand_over(4);
  ASSERT_TRUE(site.await([&] { return site.server_on(1, 0) == nullptr; }));

  EXPECT_GE(kit::copies::Copy::inspect(site.folder_of(4, 0))->flushed.index, spooled);
  EXPECT_TRUE(site.await([&] { return site.server_on(4, 0) != nullptr; }));
  EXPECT_TRUE(site.await_replies());
}

}  // namespace
}  // namespace perdure::hosting::testing
