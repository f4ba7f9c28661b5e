#include <gmock/gmock.h>

#include "tests/hosting/site.h"

namespace perdure::hosting::testing {
namespace {

using ::testing::AllOf;
using ::testing::Each;
using ::testing::Ge;
using ::testing::IsEmpty;
using ::testing::SizeIs;

constexpr auto down = names::Signal::DOWN;
constexpr auto starting = names::Signal::STARTING;

struct AbsentServers : ::testing::Test {
  void SetUp() override {
    ASSERT_TRUE(site.await_replies());
    ASSERT_TRUE(site.await_copies());
    site.signals.clear();
  }

  void expect_a_last_signal_of_its_start() {
    ASSERT_TRUE(site.await_replies());
    EXPECT_EQ(site.signals["0"].back(), starting);
    site.run_for(1s);
    site.signals.clear();
    site.run_for(10s);
    EXPECT_THAT(site.signals, IsEmpty());
  }

  Site site{1};
};

TEST_F(AbsentServers, AnOrdinaryFailoverNeedsNoSignal) {
  site.nodes[site.owner().value()].cut_power();
  site.run_for(10s);
  EXPECT_THAT(site.signals, IsEmpty());
}

TEST_F(AbsentServers, AStoppedOneIsSaidToBeDownUntilItStarts) {
  site.ask(volumes::Request::CONFIGURE, 0, true);
  site.run_for(5s);
  ASSERT_THAT(site.signals["0"], AllOf(SizeIs(Ge(5)), Each(down)));
  EXPECT_THAT(site.signals["1"], IsEmpty());

  site.ask(volumes::Request::CONFIGURE, 0, false);

  expect_a_last_signal_of_its_start();
}

TEST_F(AbsentServers, ThoseOfAShardWithNoQuorumAreDoubted) {
  for (const std::size_t node : {1, 2}) site.nodes[node].cut_power();
  site.run_for(1s);
  EXPECT_THAT(site.signals, IsEmpty());
  site.run_for(2s);
  ASSERT_THAT(site.signals["0"], AllOf(SizeIs(Ge(1)), Each(names::Signal::DOUBT)));

  site.mend();

  expect_a_last_signal_of_its_start();
}

TEST_F(AbsentServers, OneThatIsSlowToStartIsSaidToBeStartingForFiveMinutes) {
  site.set_writes(0);
  site.starts_hang = true;
  site.crash_server(site.owner().value(), 0);
  site.run_for(301s);
  EXPECT_THAT(site.signals["0"], AllOf(SizeIs(290 / 5), Each(starting)));

  site.signals.clear();
  site.run_for(5s);

  EXPECT_THAT(site.signals, IsEmpty());
}

TEST_F(AbsentServers, AfterALongOutageThatIsSaidAtOnce) {
  site.set_writes(0);
  site.starts_hang = true;
  site.is_a_server_missed = true;
  site.crash_server(site.owner().value(), 0);
  site.run_for(2s);
  EXPECT_THAT(site.signals["0"], AllOf(SizeIs(1), Each(starting)));
}

}  // namespace
}  // namespace perdure::hosting::testing
