// Whole runs of a busy site whose hosts slow down without warning. Each prints its figures, by
// which journal/load.md compares policies.
#include <fmt/format.h>

#include <random>

#include "tests/coordinator/model_site.h"

namespace perdure::coordinator {
namespace {

class BusySite : public Balancing {
 protected:
  static constexpr std::size_t hosts = 60;

  /// Two nodes share a host of four cores. Replicas take two fifths of what is used.
  void make_busy_site(double load) {
    nodes_per_host = 2;
    replica_share = 0.25;
    keeps_backlogs = moves_take_time = true;
    build_time = 6s;
    make_site(2 * hosts, 10, true);
    std::lognormal_distribution spread(0.0, 0.2);
    for (std::size_t shard = 0; shard < shards.size(); ++shard) {
      use(shard, 0.1, spread(random) * load * 2 / 9 / (1 + 3 * replica_share));
    }
  }

  /// Half of the spells show as stolen time. No counter shows the others.
  void slow_down(std::size_t host, double lost) {
    const bool shows = random() % 2 == 0;
    for (Machine& machine : std::span(machines).subspan(2 * host, 2)) {
      machine.stolen = shows ? lost : 0;
      machine.hidden_slowness = shows ? 1 : 1 / (1 - lost);
    }
  }

  /// About `share` of the hosts at a time lose from 20% to `lost_max` of their time, for 30 s.
  void run_with_spells(int seconds, double share, double lost_max) {
    constexpr double spell_s = 30;
    std::uniform_real_distribution chance;
    std::normal_distribution work(1.0, 0.06);
    std::normal_distribution normal;
    for (; seconds > 0; --seconds) {
      for (std::size_t host = 0; host < hosts; ++host) {
        if (now >= spell_ends[host]) slow_down(host, 0);
        if (chance(random) >= share / spell_s) continue;
        slow_down(host, std::lerp(0.2, lost_max, chance(random)));
        spell_ends[host] = now + 1s * std::lround(2 * spell_s * chance(random));
      }
      for (Machine& machine : machines) {
        machine.slowness = work(random);
        machine.luck =
            std::pow(machine.luck, luck_kept) *
            std::exp(luck_spread * std::sqrt(1 - luck_kept * luck_kept) * normal(random));
      }
      run(1);
      take_figures();
    }
  }

  void print_figures() const {
    const std::vector<double> counts = owned();
    fmt::print(
        "FIGURES {}: {} moves, {} builds, {:.2f}% slow, {} late, worst {:.1f} s, {} to {} shards\n",
        ::testing::UnitTest::GetInstance()->current_test_info()->name(), pauses, builds,
        100 * slow_share(), late, worst_s, std::ranges::min(counts), std::ranges::max(counts));
  }

  /// The part of the time in which a shard's calls took over 300 ms.
  [[nodiscard]] double slow_share() const { return slow_ / all_; }

  /// --gtest_random_seed gives other runs.
  std::minstd_rand random{static_cast<unsigned>(std::max(1, GTEST_FLAG_GET(random_seed)))};
  /// Of the logarithm of a node's luck: its deviation, and the part that lasts a second.
  double luck_spread = 0.3;
  double luck_kept = 0;
  /// The seconds for which shards have been on hosts with over 5 s of backlog, and so with
  /// checkpoints that are over 10 s old.
  int late = 0;
  /// The longest backlog that a host with shards has had.
  double worst_s = 0;

  std::map<std::size_t, Instant> spell_ends;

 private:
  void take_figures() {
    const std::vector<double> wanted = loads();
    for (const NodeId owner : owners) {
      const double backlog_s = machines[owner.value()].backlog_s;
      ++all_;
      if (wait_s(owner.value(), wanted[owner.value()]) > 0.3) ++slow_;
      if (backlog_s > 5) ++late;
      worst_s = std::max(worst_s, backlog_s);
    }
  }

  double all_ = 0;
  double slow_ = 0;
};

TEST_F(BusySite, NothingMovesWhileEveryHostKeepsUp) {
  make_busy_site(0.85);

  run_with_spells(120, 0, 0);

  EXPECT_EQ(pauses + builds, 0);
}

// As on real hosts, where a node waits five times as long as the median for 6% of the time.
TEST_F(BusySite, BurstsThatPassByThemselvesMoveLittle) {
  make_busy_site(0.86);
  luck_spread = 1;
  luck_kept = 0.75;

  run_with_spells(120, 0, 0);
  print_figures();

  EXPECT_LE(pauses, std::ssize(shards) / 5);
}

TEST_F(BusySite, MovesDieDownIfATenthOfTheHostsLoseAThirdForGood) {
  make_busy_site(0.84);
  for (std::size_t host = 0; host < hosts; host += 10) {
    slow_down(host, 0.33);
    spell_ends[host] = Instant::max();
  }

  run_with_spells(60, 0, 0);
  print_figures();
  const int at_first = pauses;
  run_with_spells(240, 0, 0);
  print_figures();

  EXPECT_LE(at_first, 120);
  EXPECT_LE(pauses - at_first, 30);
  EXPECT_EQ(builds, 0);
  EXPECT_LT(worst_s, 2);
}

TEST_F(BusySite, ASiteThatIsAllButFullKeepsItsCheckpointsOnTime) {
  make_busy_site(0.97);

  run_with_spells(120, 0, 0);
  print_figures();

  EXPECT_EQ(late, 0);
  EXPECT_LE(pauses, 350);
}

TEST_F(BusySite, TheBurstOfARestartMovesLittle) {
  make_busy_site(0.82);
  restart({});
  std::lognormal_distribution burst(0.0, 0.5);
  for (std::size_t host = 0; host < hosts; ++host) {
    machines[2 * host].backlog_s = machines[2 * host + 1].backlog_s = burst(random);
  }

  for (int second = 0; second < 40; ++second) {
    for (Machine& machine : machines) machine.is_recovering = machine.backlog_s > 1 && second < 8;
    run_with_spells(1, 0, 0);
  }
  print_figures();

  EXPECT_LE(pauses, 40);
}

struct Weather {
  double load;
  double slow_hosts;
  double lost_max;
  /// What may come of it, whatever the seed.
  int moves_max;
  double slow_share_max;
  int late_max;

  friend void PrintTo(const Weather& weather, std::ostream* out) { *out << weather.load; }
};

class Spells : public BusySite, public ::testing::WithParamInterface<Weather> {};

TEST_P(Spells, SlowHostsAreRelievedInTime) {
  const Weather weather = GetParam();
  make_busy_site(weather.load);

  run_with_spells(240, weather.slow_hosts, weather.lost_max);
  print_figures();

  EXPECT_LE(pauses, weather.moves_max);
  EXPECT_LE(slow_share(), weather.slow_share_max);
  EXPECT_LE(late, weather.late_max);
}

INSTANTIATE_TEST_SUITE_P(BusySite, Spells,
                         ::testing::Values(Weather{0.8, 0.08, 0.5, 1100, 0.03, 0},
                                           Weather{0.86, 0.08, 0.5, 1250, 0.13, 300},
                                           Weather{0.78, 0.15, 0.65, 1900, 0.1, 1000},
                                           Weather{0.6, 0.15, 0.7, 1700, 0.03, 200}));

}  // namespace
}  // namespace perdure::coordinator
