#include <gmock/gmock.h>

#include "tests/hosting/site.h"

namespace perdure::hosting::testing {
namespace {

/// Faults at random. It spoils a node's disk only once the last that it spoiled has been repaired.
class Ordeal {
 public:
  Ordeal(Site& site, bool has_spares) : site_(site), has_spares_(has_spares) {}

  void run() {
    for (int turn = 0; turn < 16; ++turn) {
      if (has_spares_ && chance_.percent(30)) strand_two();
      for (std::uint64_t left = chance_.below(3); left > 0; --left) strike();
      site_.run_for(chance_.between({}, 1500ms));
      site_.look_at_copies();
    }
    site_.mend();
    write_much_without_one();
    site_.set_writes(50);
    site_.mend();
  }

 private:
  std::size_t draw_node() {
    return chance_.percent(50) ? site_.owner().value_or(1) : chance_.below(node_count);
  }

  void strike() {
    const std::size_t node = draw_node();
    const std::size_t volume = chance_.below(volume_count);
    sim::Machine& machine = site_.nodes[node];
    switch (chance_.below(16)) {
      case 0:
        return chance_.percent(50) ? machine.cut_power() : machine.kill();
      case 1:
      case 2:
        // Its servers run on.
        if (machine.running()) machine.loop().pause(chance_.between(1ms, 3s));
        return;
      case 3:
        if (auto* server = site_.server_on(node, volume)) server->freeze(chance_.between(1ms, 2s));
        return;
      case 4:
        return site_.crash_server(node, volume);
      case 5:
        return cut_off({node});
      case 6:
        return cut_off({node, chance_.below(node_count)});
      case 7:
        return fabric_.delay(machine.host(), site_.nodes[draw_node()].host(),
                             chance_.between(1ms, 600ms));
      case 8:
        for (sim::Machine& each : site_.nodes) each.cut_power();
        return site_.mend();
      case 9:
        return spoil(node, volume);
      case 10:
        return move_shard();
      case 11:
        return site_.set_writes(std::array{0, 2, 50}[chance_.below(3)],
                                std::array{100, 20'000, 200'000}[chance_.below(3)]);
      case 12:
        return strand_a_tail();
      default:
        site_.back_up_copies(node);
        return site_.mend();
    }
  }

  void cut_off(const std::set<std::size_t>& side) {
    for (std::size_t other = 0; other < node_count; ++other) {
      if (side.contains(other)) continue;
      for (const std::size_t node : side) {
        fabric_.cut(site_.nodes[node].host(), site_.nodes[other].host());
        fabric_.cut(site_.nodes[other].host(), site_.nodes[node].host());
      }
    }
  }

  void strand_two() {
    fabric_.heal();
    cut_off({draw_node(), 1 + chance_.below(4)});
    site_.run_for(chance_.between(600ms, 3s));
  }

  /// The owner, which alone has its last records, returns to find another's in their place.
  void strand_a_tail() {
    const std::optional<std::size_t> owner = site_.owner();
    if (!owner) return;
    site_.mend();
    cut_off({*owner});
    site_.run_for(chance_.between(600ms, 2s));
    site_.look_at_copies();
    site_.mend();
  }

  [[nodiscard]] bool has_defect() const { return site_.clients[0].defect != Defect::none; }

  bool heal() {
    site_.mend();
    site_.run_for(1s);
    const bool has_healed = site_.await_replies() && site_.await_copies();
    EXPECT_TRUE(has_healed || has_defect());
    return has_healed;
  }

  /// Each trim then needs every member that is left.
  void write_much_without_one() {
    if (!heal() || !site_.await([&] { return site_.owner() && !site_.status().changing(); }))
      return;
    site_.set_writes(100, 200'000);
    site_.run_for(chance_.between({}, 300ms));
    site_.nodes[draw_node()].cut_power();
    EXPECT_TRUE(site_.await_replies(20) || has_defect());
  }

  void spoil(std::size_t node, std::size_t volume) {
    if (!heal()) return;
    switch (chance_.below(4)) {
      case 0:
        return site_.wipe(node);
      case 1:
        return site_.lose_copies(node);
      case 2:
        return site_.rot_copy(node, volume);
      default:
        return site_.restore_copies(node);
    }
  }

  void move_shard() {
    if (!site_.owner()) return;
    const std::size_t other = chance_.below(node_count);
    if (site_.is_member(other)) {
      site_.hand_over(other);
    } else {
      site_.replace_member(draw_node(), other);
    }
    // The next fault then strikes at any step of the move.
    site_.run_for(chance_.between({}, 400ms));
  }

  Site& site_;
  bool has_spares_;
  sim::Chance& chance_ = site_.world.chance;
  sim::Fabric& fabric_ = site_.world.fabric;
};

struct Tally {
  std::uint64_t wrong_replies = 0;
  std::size_t uncommitted_copies = 0;
};

std::uint64_t number_from(const char* variable, std::uint64_t otherwise) {
  const char* text = std::getenv(variable);
  return text != nullptr ? std::stoul(text) : otherwise;
}

/// It stops at the first seed that shows something wrong.
Tally run_ordeals(Defect defect, std::uint64_t first_seed, std::uint64_t seeds,
                  bool has_spares = false) {
  for (std::uint64_t seed = first_seed; seed < first_seed + seeds; ++seed) {
    SCOPED_TRACE(fmt::format("PERDURE_SIM_SEED={}", seed));
    Site site(seed, defect, has_spares);
    Ordeal(site, has_spares).run();
    const bool has_healed = site.await_replies(200) && site.await_copies();
    site.look_at_copies();
    // A later reply shows what has been committed.
    EXPECT_TRUE((has_healed && site.await_replies(20)) || defect != Defect::none);
    const Tally tally{site.wrong_replies(), site.uncommitted_copies()};
    if (tally.wrong_replies + tally.uncommitted_copies == 0) continue;
    EXPECT_NE(defect, Defect::none);
    return tally;
  }
  return {};
}

TEST(ReplicatedVolumesUnderRandomFaults, NoReplyIsWrongAndNoCopyHasAnUncommittedRecord) {
  const Tally tally = run_ordeals(Defect::none, number_from("PERDURE_SIM_SEED", 1),
                                  number_from("PERDURE_SIM_FAILOVERS", 12));

  EXPECT_EQ(tally.wrong_replies, 0);
  EXPECT_EQ(tally.uncommitted_copies, 0);
}

TEST(ReplicatedVolumesUnderRandomFaults, NorWhileSparesStandIn) {
  const Tally tally = run_ordeals(Defect::none, number_from("PERDURE_SIM_SEED", 1),
                                  number_from("PERDURE_SIM_FAILOVERS", 5), /*has_spares=*/true);

  EXPECT_EQ(tally.wrong_replies, 0);
  EXPECT_EQ(tally.uncommitted_copies, 0);
}

TEST(ReplicatedVolumesUnderRandomFaults, CatchADeposedServerThatReads) {
  EXPECT_GT(run_ordeals(Defect::reads_without_a_lease, 1, 200).wrong_replies, 0);
}

TEST(ReplicatedVolumesUnderRandomFaults, CatchAServerThatRepliesBeforeTheCommit) {
  EXPECT_GT(run_ordeals(Defect::replies_before_the_commit, 1, 200).wrong_replies, 0);
}

TEST(ReplicatedVolumesUnderRandomFaults, CatchAServerThatFlushesBeforeTheCommit) {
  EXPECT_GT(run_ordeals(Defect::flushes_early, 1, 200).uncommitted_copies, 0);
}

}  // namespace
}  // namespace perdure::hosting::testing
