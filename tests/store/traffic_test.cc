// What commits cost on a site that is placed as a real one. Times are simulated.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <cmath>

#include "coordinator/placement.h"
#include "tests/store/simulated_site.h"

namespace perdure::store::testing {
namespace {

std::size_t setting(const char* name, std::size_t otherwise) {
  const char* text = std::getenv(name);
  return text == nullptr ? otherwise : std::stoul(text);
}

/// Each node commits 500 records a second. A round trip takes 1.5 ms, and a sync 0.75 ms.
class Traffic : public ::testing::Test {
 protected:
  static constexpr std::size_t racks = 10;

  struct Costs {
    double messages = 0;
    double syncs = 0;
    Duration median;
    Duration p99;
    Duration worst;
  };

  static SimulatedSite::Shape shape() {
    std::vector<coordinator::NodePlace> nodes(setting("PERDURE_SIM_NODES", 20));
    for (std::size_t node = 0; node < nodes.size(); ++node) {
      nodes[node] = {NodeId{node}, std::to_string(node), std::to_string(node % racks)};
    }
    const std::size_t shards = nodes.size() * coordinator::shards_per_node;
    return {.nodes = nodes.size(),
            .shards = shards,
            .log_file_bytes = 1 << 20,
            .placement = coordinator::place_shards(nodes, shards)};
  }

  void SetUp() override {
    site.world.fabric.set_latency({500us, 1ms});
    for (std::size_t node = 0; node < nodes(); ++node) {
      site.machine(node).set_job_latency({250us, 500us});
    }
    ASSERT_TRUE(site.create_shards());
    for (std::size_t node = 0; node < nodes(); ++node) offer_load(node);
    site.run_for(500ms);
  }
  void TearDown() override { EXPECT_THAT(site.violations, ::testing::IsEmpty()); }

  [[nodiscard]] std::size_t nodes() const { return site.shape().nodes; }

  /// From an exponential distribution.
  Duration draw(Duration mean) {
    const double uniform = static_cast<double>(1 + site.world.chance.below(1'000'000)) / 1e6;
    return std::chrono::duration_cast<Duration>(-std::log(uniform) * mean);
  }

  void offer_load(std::size_t node) {
    sim::Chance& chance = site.world.chance;
    site.world.clock.after(draw(gap), [this, node] { offer_load(node); });
    const ShardId shard{node + nodes() * chance.below(coordinator::shards_per_node)};
    if (node != unloaded && shard != serial && site.machine(node).running() &&
        site.node(node).owns(shard)) {
      site.node(node).append(shard, 200, {}, patience);
    }
  }

  /// For each record of the running nodes.
  Costs measure(Duration period) {
    const auto count_syncs = [&] {
      std::uint64_t syncs = 0;
      for (std::size_t node = 0; node < nodes(); ++node) syncs += site.machine(node).disk().syncs();
      return syncs;
    };
    const auto take_times = [&] {
      std::vector<Duration> times;
      for (std::size_t node = 0; node < nodes(); ++node) {
        if (!site.machine(node).running()) continue;
        std::ranges::copy(std::exchange(site.node(node).commit_times, {}),
                          std::back_inserter(times));
      }
      std::ranges::sort(times);
      return times;
    };
    take_times();
    const std::uint64_t messages = site.world.fabric.messages_sent();
    const std::uint64_t syncs = count_syncs();
    site.run_for(period);
    const std::vector<Duration> times = take_times();
    const auto each = [&](std::uint64_t all) {
      return static_cast<double>(all) / static_cast<double>(times.size());
    };
    const Costs costs{each(site.world.fabric.messages_sent() - messages),
                      each(count_syncs() - syncs), times.at(times.size() / 2),
                      times.at(times.size() * 99 / 100), times.back()};
    fmt::print("for each record: {:.2f} messages, {:.2f} syncs; p50 {} us, p99 {}, worst {}\n",
               costs.messages, costs.syncs, costs.median / 1us, costs.p99 / 1us, costs.worst / 1us);
    return costs;
  }

  std::uint64_t syncs_of(std::size_t node, Duration period) {
    const std::uint64_t before = site.machine(node).disk().syncs();
    measure(period);
    return site.machine(node).disk().syncs() - before;
  }

  /// The mean, for a caller that has no patience, and waits for each commit.
  Duration time_serial_commits() {
    constexpr int count = 200;
    serial = ShardId{0};
    site.run_for(1s);
    Duration total{};
    for (int i = 0; i < count; ++i) {
      const Instant began = site.world.clock.now();
      site.node(0).append(*serial, 200, {}, Duration{});
      EXPECT_TRUE(site.run_until([&] { return site.node(0).all_committed(*serial); }, 1s, 20us));
      total += site.world.clock.now() - began;
      site.run_for(draw(500us));
    }
    fmt::print("a serial commit takes {} us\n", total / count / 1us);
    return total / count;
  }

  Duration time_until_all_are_owned() {
    const Instant began = site.world.clock.now();
    for (std::size_t shard = 0; shard < site.shape().shards; ++shard) {
      EXPECT_TRUE(site.run_until([&] { return site.owner_of(ShardId{shard}).has_value(); }));
    }
    const Duration taken = site.world.clock.now() - began;
    fmt::print("all shards are owned after {} ms\n", taken / 1ms);
    return taken;
  }

  Duration gap = 2ms;
  std::optional<std::size_t> unloaded;
  std::optional<ShardId> serial;
  Duration patience = setting("PERDURE_SIM_PATIENCE_US", 2000) * 1us;
  SimulatedSite site{1, shape()};
};

TEST_F(Traffic, RecordsShareTheirPacketsAndSyncs) {
  const Costs costs = measure(1s);
  EXPECT_LT(costs.messages, 2.6);
  EXPECT_LT(costs.syncs, 1.6);
  EXPECT_LT(costs.p99, 7ms);
}

TEST_F(Traffic, RoundsAreFewerWhileCommitsAreSlow) {
  patience = 100ms;
  site.world.fabric.set_latency({2ms, 3ms});
  site.run_for(500ms);
  const Costs slow = measure(1s);
  EXPECT_LT(slow.messages, 1.35);
  EXPECT_LT(slow.syncs, 0.28);
  EXPECT_LT(slow.p99, 15ms);

  site.world.fabric.set_latency({500us, 1ms});
  site.run_for(2s);
  EXPECT_LT(measure(1s).p99, 7ms);
}

TEST_F(Traffic, RoundsAreFewestOnlyWhileCommitsAreVerySlow) {
  patience = 100ms;
  site.world.fabric.set_latency({6ms, 8ms});
  site.run_for(2s);
  EXPECT_LT(measure(1s).messages, 0.75);

  site.world.fabric.set_latency({3ms, 4ms});
  site.run_for(4s);
  EXPECT_LT(measure(1s).p99, 18ms);
}

TEST_F(Traffic, AnImpatientRecordWaitsForNoOther) {
  patience = {};
  EXPECT_LT(measure(500ms).median, 3ms);
}

TEST_F(Traffic, NorDoesItsSyncWaitForTheRoundsOfPatientOnes) {
  patience = 100ms;
  site.world.fabric.set_latency({2ms, 3ms});
  EXPECT_LT(time_serial_commits(), 6500us);
}

TEST_F(Traffic, OnAQuietNodeNoRecordWaits) {
  gap = 50ms;
  site.run_for(1s);
  EXPECT_LT(measure(1s).median, 3ms);
}

TEST_F(Traffic, SurvivorsDoNotWaitToNoticeALostRack) {
  for (std::size_t node = 0; node < nodes(); node += racks) site.machine(node).cut_power();
  EXPECT_LT(measure(250ms).worst, 20ms);
  EXPECT_LT(measure(1s).p99, 7ms);
}

TEST_F(Traffic, ALostRackIsReplacedAFewRoundTripsAfterItsSilence) {
  for (std::size_t node = 0; node < nodes(); node += racks) site.machine(node).cut_power();
  EXPECT_LT(time_until_all_are_owned(), 575ms);
}

TEST_F(Traffic, ARestartedSiteWaitsForNoTimer) {
  for (std::size_t node = 0; node < nodes(); ++node) site.machine(node).cut_power();
  site.start_stopped_nodes();
  EXPECT_LT(time_until_all_are_owned(), 40ms);
}

TEST_F(Traffic, AReturningRackDelaysNobody) {
  for (std::size_t node = 0; node < nodes(); node += racks) site.machine(node).cut_power();
  site.run_for(1s);
  site.start_stopped_nodes();
  EXPECT_LT(measure(500ms).p99, 7ms);
}

TEST_F(Traffic, CommitsGoRoundAPartnerThatStaysSlowAndComeBackOnceItIsNot) {
  unloaded = 0;
  // It stands still for half of the time.
  bool is_slow = true;
  std::function<void()> stall = [&] {
    if (!is_slow) return;
    site.machine(0).loop().pause(20ms);
    site.world.clock.after(40ms, stall);
  };
  stall();
  site.run_for(2s);
  EXPECT_LT(syncs_of(0, 1s), 50);
  EXPECT_LT(measure(500ms).worst, 7ms);

  is_slow = false;
  const Duration usual_gap = std::exchange(gap, 100ms);
  site.run_for(15s);
  gap = usual_gap;
  EXPECT_GT(syncs_of(0, 1s), 200);
}

TEST_F(Traffic, OneLongStallChangesNoPartner) {
  unloaded = 0;
  site.machine(0).loop().pause(300ms);
  site.run_for(1s);
  EXPECT_GT(syncs_of(0, 1s), 200);
}

TEST_F(Traffic, TheRoundsOfThreeNodesShareOneSync) {
  patience = 100ms;
  site.run_for(500ms);
  const Costs costs = measure(1s);
  // A slot of 4 ms holds two records. Rounds that did not share would make 1.3 syncs for each.
  EXPECT_LT(costs.syncs, 0.6);
  EXPECT_LT(costs.messages, 2.13);
  EXPECT_LT(costs.median, 4700us);
  EXPECT_LT(costs.p99, 7ms);
}

TEST_F(Traffic, NodesThatStartedAtDifferentTimesShareTheirSyncsToo) {
  patience = 100ms;
  for (std::size_t node = 0; node < nodes(); ++node) site.machine(node).cut_power();
  for (std::size_t node = 0; node < nodes(); ++node) {
    site.start(node);
    site.run_for(1700us);
  }
  time_until_all_are_owned();
  site.run_for(1s);
  const Costs costs = measure(1s);
  EXPECT_LT(costs.syncs, 0.7);
  EXPECT_LT(costs.p99, 8ms);
}

TEST_F(Traffic, RecordsWaitLessWhereCommitsAreQuick) {
  patience = 100ms;
  gap = 1200us;
  site.world.fabric.set_latency({100us, 200us});
  for (std::size_t node = 0; node < nodes(); ++node) {
    site.machine(node).set_job_latency({100us, 200us});
  }
  site.run_for(500ms);
  const Costs costs = measure(500ms);
  EXPECT_LT(costs.median, 1800us);
  EXPECT_LT(costs.p99, 3ms);
}

TEST_F(Traffic, ASiteThatIsSlowAllOverKeepsToItsPartners) {
  const double usual = measure(1s).messages;
  site.world.fabric.set_latency({6ms, 8ms});
  site.run_for(1s);
  EXPECT_LT(measure(1s).messages, 1.1 * usual);
}

TEST_F(Traffic, ASiteWhoseHostsAllStallNowAndThenMostlyKeepsToItsPartners) {
  patience = 100ms;
  site.world.fabric.set_latency({1ms, 1500us});
  // Each stands still for a tenth of the time.
  std::function<void(std::size_t)> stall = [&](std::size_t node) {
    site.machine(node).loop().pause(draw(4ms));
    site.world.clock.after(draw(40ms), [&stall, node] { stall(node); });
  };
  for (std::size_t node = 0; node < nodes(); ++node) stall(node);
  site.run_for(2s);
  const Costs costs = measure(2s);
  EXPECT_LT(costs.messages, 1.25);
  EXPECT_LT(costs.p99, 30ms);
}

TEST_F(Traffic, ASlowDiskIsLeftOutUntilItRecovers) {
  site.machine(0).set_job_latency({50ms, 100ms});
  EXPECT_LT(measure(500ms).worst, 20ms);
  site.machine(0).set_job_latency({250us, 500us});
  site.run_for(500ms);
  EXPECT_LT(measure(500ms).syncs, 1.6);
}

}  // namespace
}  // namespace perdure::store::testing
