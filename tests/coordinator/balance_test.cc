// The Steward over nodes that do at once whatever it proposes.
#include <gmock/gmock.h>

#include <random>

#include "coordinator/steward.h"

namespace perdure::coordinator {
namespace {

using ::testing::AllOf;
using ::testing::Each;
using ::testing::Ge;
using ::testing::Le;

constexpr std::uint64_t gib = 1 << 30;

store::Resources resources(double memory_gib, double cores) {
  store::Resources made;
  made.set_memory_bytes(static_cast<std::uint64_t>(memory_gib * gib));
  made.set_millicores(static_cast<std::uint32_t>(1000 * cores));
  return made;
}

class Balancing : public ::testing::Test {
 protected:
  void make_site(std::size_t nodes, std::size_t rack_count) {
    racks = rack_count;
    while (places.size() < nodes) add_node();
    for (const store::ShardConfig& config : place_shards(places, shards_per_node * nodes)) {
      *shards.emplace_back().mutable_config() = config;
      shards.back().set_ballot(1);
      owners.emplace_back(config.members(0));
    }
  }

  void add_node(const store::Resources& size = resources(8, 2)) {
    const std::size_t node = places.size();
    places.push_back({NodeId{node}, std::to_string(node), std::to_string(node % racks)});
    sizes.push_back(size);
  }

  void use(std::size_t shard, double memory_gib, double cores) {
    *shards.at(shard).mutable_use() = resources(memory_gib, cores);
  }

  /// One survey a second. Returns how many changes and hand-overs were asked for.
  int run(int seconds) {
    int requests = 0;
    for (; seconds > 0; --seconds) {
      const auto advice = steward.advise(survey(), Terrain(places, {}), now += 1s);
      for (const auto& [node, request] : advice.requests) {
        for (const store::ShardConfig& wanted : request.propose()) change(wanted);
        for (const auto& wish : request.hand_over()) hand_over(wish.shard(), NodeId{wish.heir()});
        requests += request.propose_size() + request.hand_over_size();
      }
    }
    return requests;
  }

  /// Runs until it has asked for nothing for longer than it ever waits.
  void settle() {
    for (int minutes = 0; run(65) > 0; ++minutes) ASSERT_LT(minutes, 30) << "it never rests";
  }

  void lose(NodeId node) {
    away.insert(node);
    for (std::size_t shard = 0; shard < shards.size(); ++shard) {
      if (owners[shard] == node) hand_over(shard, NodeId{shards[shard].config().members(1)});
    }
  }

  /// By node, over the shards that it owns.
  std::vector<double> total(auto of_shard) const {
    std::vector<double> sums(places.size());
    for (std::size_t shard = 0; shard < shards.size(); ++shard) {
      sums[owners[shard].value()] += of_shard(shards[shard].use());
    }
    return sums;
  }
  std::vector<double> owned() const {
    return total([](const store::Resources&) { return 1; });
  }
  std::vector<double> gib_used() const {
    return total([](const store::Resources& use) { return 1.0 * use.memory_bytes() / gib; });
  }
  std::vector<double> cores_used() const {
    return total([](const store::Resources& use) { return use.millicores() / 1000.0; });
  }

  std::size_t racks = 0;
  std::vector<NodePlace> places;
  std::vector<store::Resources> sizes;
  std::set<NodeId> away;
  std::vector<store::ShardStatus> shards;
  std::vector<NodeId> owners;
  int pauses = 0;
  Steward steward{{}};
  Instant now = Instant{} + 1h;

 private:
  Survey survey() const {
    NodeAdmin::Replies replies;
    for (const NodePlace& place : places) {
      *replies[place.id]->mutable_size() = sizes[place.id.value()];
    }
    for (std::size_t shard = 0; shard < shards.size(); ++shard) {
      store::ShardStatus& status = *replies[owners[shard]]->add_shards() = shards[shard];
      status.set_owned(true);
      for (const NodeId node : members_of(status.config())) {
        if (away.contains(node)) status.add_ailing(node.value());
      }
    }
    for (const NodeId node : away) replies[node] = fail(ETIMEDOUT, "no answer");
    return {replies, shards.size()};
  }

  void change(const store::ShardConfig& wanted) {
    store::ShardConfig& config = *shards[wanted.shard()].mutable_config();
    store::ShardConfig step = store::begin_change(config, wanted).value();
    while (!step.next().empty()) step = store::advance_change(step);
    config = step;
    std::set<std::size_t> used;
    for (const std::uint64_t node : config.members()) EXPECT_TRUE(used.insert(node % racks).second);
    if (!store::is_voter(config, owners[wanted.shard()])) {
      hand_over(wanted.shard(), NodeId{config.members(0)});
    }
  }

  void hand_over(std::size_t shard, NodeId heir) {
    owners[shard] = heir;
    shards[shard].set_ballot(shards[shard].ballot() + 1);
    ++pauses;
  }
};

TEST_F(Balancing, AMemberWhoseCopyKeepsFailingIsReplacedAndTriedAgainMuchLater) {
  make_site(10, 5);
  const NodeId member{shards[0].config().members(2)};
  const auto is_member = [&] { return store::takes_part(shards[0].config(), member); };

  shards[0].add_failing(member.value());
  run(55);
  EXPECT_TRUE(is_member());
  run(10);
  EXPECT_FALSE(is_member());

  shards[0].clear_failing();
  EXPECT_EQ(run(500), 0);
  run(200);
  EXPECT_TRUE(is_member());
}

TEST_F(Balancing, AShardIsNotHandedBackToAHomeThatCouldNotRunIt) {
  make_site(10, 5);
  const NodeId home = owners[0];
  shards[0].add_standing_last(home.value());
  owners[0] = NodeId{shards[0].config().members(1)};

  EXPECT_EQ(run(600), 0);

  shards[0].clear_standing_last();
  run(200);
  EXPECT_EQ(owners[0], home);
}

TEST_F(Balancing, NoneIsReplacedIfMostFail) {
  make_site(10, 5);
  for (const int place : {0, 1, 2}) shards[0].add_failing(shards[0].config().members(place));

  EXPECT_EQ(run(200), 0);
}

TEST_F(Balancing, OrdinaryDifferencesOfUseMoveNothing) {
  make_site(30, 5);
  std::minstd_rand random(1);
  std::lognormal_distribution spread(0.0, 0.25);
  for (std::size_t shard = 0; shard < shards.size(); ++shard) {
    use(shard, 0.1 * spread(random), 0.07 * spread(random));
  }

  EXPECT_EQ(run(120), 0);
}

TEST_F(Balancing, ASmallMachineShedsShardsBeforeAnyProcessFillsIt) {
  make_site(10, 5);
  sizes[3] = resources(2, 2);

  settle();

  EXPECT_THAT(owned()[3], AllOf(Ge(2), Le(3)));
  EXPECT_THAT(owned(), Each(Le(9)));
  EXPECT_LE(pauses, 6);
}

TEST_F(Balancing, ALargeMachineTakesShardsInProportion) {
  make_site(10, 5);
  sizes[3] = resources(32, 8);

  settle();

  // Four parts in thirteen are 24.6 shards.
  EXPECT_THAT(owned()[3], AllOf(Ge(21), Le(25)));
}

TEST_F(Balancing, ShardsThatFillOneNodesMemoryAreSpread) {
  make_site(10, 5);
  for (std::size_t shard = 0; shard < shards.size(); ++shard) {
    use(shard, owners[shard] == NodeId{0} ? 1 : 0.25, 0.01);
  }
  ASSERT_EQ(gib_used()[0], 8);

  settle();

  EXPECT_THAT(gib_used(), Each(Le(4)));
}

TEST_F(Balancing, ShardsThatFillOneNodesCoresAreSpreadAndComeBackOnceTheyAreQuiet) {
  make_site(10, 5);
  const std::vector<NodeId> at_first = owners;
  for (const std::size_t shard : {0, 10, 20}) use(shard, 0, 1);
  ASSERT_EQ(cores_used()[0], 3);

  settle();
  EXPECT_THAT(cores_used(), Each(Le(1)));

  for (const std::size_t shard : {0, 10, 20}) use(shard, 0, 0);
  // Its average takes 400 s to fall far enough.
  run(500);
  settle();
  EXPECT_EQ(owners, at_first);
}

TEST_F(Balancing, ABurstMovesNothing) {
  make_site(10, 5);
  for (std::size_t shard = 0; shard < shards.size(); ++shard) use(shard, 0.1, 0.05);
  run(30);

  use(0, 0.1, 1);
  EXPECT_EQ(run(3), 0);
  use(0, 0.1, 0.05);
  EXPECT_EQ(run(60), 0);
}

TEST_F(Balancing, AFleetsStartMovesNothingThoughItTakesOneNodesCoresForAWhile) {
  make_site(10, 5);
  for (std::size_t shard = 0; shard < shards.size(); ++shard) use(shard, 0, 0);
  run(5);

  for (std::size_t shard = 0; shard < shards.size(); ++shard) {
    use(shard, 0.1, owners[shard] == NodeId{0} ? 0.15 : 0.07);
  }
  EXPECT_EQ(run(20), 0);
  for (std::size_t shard = 0; shard < shards.size(); ++shard) use(shard, 0.1, 0.07);
  EXPECT_EQ(run(200), 0);
}

TEST_F(Balancing, ASlowMachineWithCoresToSpareKeepsItsShards) {
  make_site(10, 5);
  for (std::size_t shard = 0; shard < shards.size(); ++shard) {
    use(shard, 0.1, owners[shard] == NodeId{0} ? 0.12 : 0.05);
  }

  EXPECT_EQ(run(300), 0);
}

TEST_F(Balancing, WithoutSizesShardsAreOnlyCounted) {
  make_site(10, 5);
  sizes[7] = {};
  for (const std::size_t shard : {0, 10, 20}) use(shard, 4, 1);

  EXPECT_EQ(run(60), 0);
}

TEST_F(Balancing, MachinesThatAreAddedGetTheirShareAndFewOtherShardsMove) {
  make_site(30, 5);
  run(1);
  while (places.size() < 40) add_node();

  settle();

  EXPECT_THAT(owned(), Each(6));
  EXPECT_LE(pauses, 70);
}

TEST_F(Balancing, ASmallMachineThatReturnsAfterItsRepairGetsItsSmallShareBack) {
  make_site(10, 5);
  sizes[3] = resources(4, 1);
  settle();

  lose(NodeId{3});
  run(60);
  settle();
  ASSERT_EQ(owned()[3], 0);
  away.clear();
  settle();

  EXPECT_THAT(owned()[3], AllOf(Ge(3), Le(5)));
  EXPECT_THAT(owned(), Each(Le(9)));
}

TEST_F(Balancing, ItComesToRestWhateverTheSizesAndUses) {
  make_site(9, 4);
  std::minstd_rand random(2);
  std::lognormal_distribution spread(0.0, 0.7);
  for (int round = 0; round < 20; ++round) {
    SCOPED_TRACE(round);
    if (round % 5 == 4) add_node();
    sizes[random() % sizes.size()] = resources(8 * spread(random), 2 * spread(random));
    for (std::size_t shard = 0; shard < shards.size(); ++shard) {
      if (random() % 3 == 0) use(shard, 0.3 * spread(random), 0.1 * spread(random));
    }
    ASSERT_NO_FATAL_FAILURE(settle());
  }
}

}  // namespace
}  // namespace perdure::coordinator
