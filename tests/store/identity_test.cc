// Disks of two sites never mix, however alike the sites are.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "tests/store/coordinated_site.h"

namespace perdure::store::testing {
namespace {

constexpr ShardId shard{0};
constexpr std::size_t nodes = 4;
using Images = std::vector<sim::Disk::Image>;

bool settles(CoordinatedSite& site) {
  return site.run_until([&] { return site.is_settled(); });
}

Images power_off(CoordinatedSite& site) {
  Images images;
  for (std::size_t node = 0; node < nodes; ++node) {
    site.machine(node).cut_power();
    images.push_back(site.machine(node).disk().image());
  }
  return images;
}

void swap_disk(CoordinatedSite& site, std::size_t node, const sim::Disk::Image& image) {
  site.machine(node).cut_power();
  site.machine(node).disk().restore(image);
  site.start(node);
}

/// As release 0.1.0 left it.
sim::Disk::Image unmarked(sim::Disk::Image image) {
  std::erase_if(image, [](const auto& file) { return file.first.starts_with("site-"); });
  return image;
}

void remove_marks(CoordinatedSite& site) {
  const Images images = power_off(site);
  site.control.items.clear();
  for (std::size_t node = 0; node < nodes; ++node) swap_disk(site, node, unmarked(images[node]));
}

bool is_sealed(CoordinatedSite& site) {
  const auto is_seal = [](const auto& file) {
    return file.first.starts_with("site-") && !file.first.ends_with(".new");
  };
  for (std::size_t node = 0; node < nodes; ++node) {
    if (std::ranges::none_of(site.machine(node).disk().image(), is_seal)) return false;
  }
  return true;
}

/// The disks of a site of the same shape, whose ballots are higher.
Images other_sites_disks() {
  CoordinatedSite other(2, {}, nodes);
  for (int restart = 0; restart < 8; ++restart) {
    EXPECT_TRUE(settles(other));
    power_off(other);
    other.start_stopped_nodes();
  }
  EXPECT_TRUE(settles(other));
  return power_off(other);
}

class Identities : public ::testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(settles(site));
    commit();
  }
  void TearDown() override { EXPECT_THAT(site.violations, ::testing::IsEmpty()); }

  void commit() {
    ASSERT_TRUE(site.run_until([&] { return site.owner_of(shard).has_value(); }));
    const std::size_t before = site.history(shard).committed().size();
    site.node(*site.owner_of(shard)).append(shard);
    ASSERT_TRUE(site.run_until([&] { return site.history(shard).committed().size() > before; }));
  }

  void expect_shut_out(const sim::Disk::Image& foreign) {
    const Images own = power_off(site);
    swap_disk(site, 1, foreign);
    site.start_stopped_nodes();
    site.run_for(5s);
    commit();
    EXPECT_FALSE(site.node(1).store().status().at(0).proven());
    swap_disk(site, 1, own[1]);
    EXPECT_TRUE(settles(site));
  }

  CoordinatedSite site{1, {}, nodes};
};

TEST_F(Identities, AnotherSitesDiskIsShutOut) { expect_shut_out(other_sites_disks()[1]); }

TEST_F(Identities, SoIsOneWithoutAMark) { expect_shut_out(unmarked(other_sites_disks()[1])); }

TEST_F(Identities, TheDiskOfAOneNodeSiteOwnsNothing) {
  CoordinatedSite other(2, {.nodes = 1}, 1);
  ASSERT_TRUE(settles(other));
  swap_disk(site, 0, other.machine(0).disk().image());
  EXPECT_FALSE(site.run_until([&] { return site.node(0).owns(shard); }, 30s, 10ms));
}

TEST_F(Identities, AWipedNodeTakesTheMarkOfItsPeers) {
  site.control.available = false;
  swap_disk(site, 1, {});
  ASSERT_TRUE(settles(site));
  EXPECT_TRUE(is_sealed(site));
}

TEST_F(Identities, AWipedNodeThatIsToldItsSiteDoesNotJoinAnothersDiskThatItMeetsFirst) {
  const std::uint64_t ours = site.node(0).store().site()->id();
  const Images own = power_off(site);
  site.may_join = [ours](const SiteMark& offered, Sponsor) {
    return offered.id() == ours ? Result<>{} : fail(EINVAL, "another site");
  };
  swap_disk(site, 1, other_sites_disks()[1]);
  swap_disk(site, 2, {});
  site.run_for(5s);

  swap_disk(site, 1, own[1]);
  site.start_stopped_nodes();

  EXPECT_TRUE(settles(site));
}

TEST_F(Identities, ACoordinatorDoesNotOfferAWipedNodeTheIdOfTheFewThatAnswer) {
  power_off(site);
  swap_disk(site, 1, other_sites_disks()[1]);
  site.world.fabric.cut(site.machine(1).host(), site.machine(2).host());
  swap_disk(site, 2, {});

  site.run_for(5s);

  EXPECT_FALSE(site.node(2).store().site());
}

// Its other disks may be on their way, with the shards that this one lacks.
TEST_F(Identities, ANewPlanCreatesNoShardOnceADiskOfTheEarlierSiteHasReturned) {
  Images images = power_off(site);
  std::erase_if(images[0], [](const auto& file) { return !file.first.starts_with("site-"); });
  control::Item& item = site.control.items.at("shards");
  coordinator::ShardPlan plan;
  ASSERT_TRUE(plan.ParseFromString(item.value));
  plan.set_site_id(plan.site_id() + 2);
  plan.add_uncreated(shard.value());
  *plan.add_shards() = site.config_of(shard);
  item.value = plan.SerializeAsString();

  for (std::size_t node = 0; node < nodes; ++node) {
    swap_disk(site, node, node == 0 ? images[0] : sim::Disk::Image{});
  }
  site.run_for(10s);

  EXPECT_THAT(site.node(0).store().status(), ::testing::IsEmpty());
}

TEST_F(Identities, DisksThatReturnOneByOneToASiteMadeWithoutThemAreWhole) {
  const Images own = power_off(site);
  const Images fresh = other_sites_disks();
  // Those of the other site make no quorum alone, as the histories know of one site only.
  for (const std::size_t node : {0, 1}) swap_disk(site, node, fresh[node]);
  for (const std::size_t node : {2, 3, 0, 1}) {
    swap_disk(site, node, own[node]);
    site.run_for(3s);
  }
  EXPECT_TRUE(settles(site));
}

TEST_F(Identities, AnOldSiteGetsAMarkAndThenShutsOutAnotherOldSite) {
  remove_marks(site);
  ASSERT_TRUE(site.run_until([&] { return is_sealed(site); }, 20s, 100ms));
  expect_shut_out(unmarked(other_sites_disks()[1]));
}

TEST_F(Identities, AnOldSiteThatLacksAMarkShutsOutANewSite) {
  remove_marks(site);
  site.control.available = false;
  expect_shut_out(other_sites_disks()[1]);
}

TEST_F(Identities, AnOldSiteIsNotSealedAgainstANodeThatIsAway) {
  remove_marks(site);
  site.machine(3).cut_power();
  site.run_for(10s);
  site.start(3);
  EXPECT_TRUE(settles(site));
  EXPECT_TRUE(site.run_until([&] { return is_sealed(site); }, 20s, 100ms));
}

TEST_F(Identities, PowerCutsWhileAnOldSiteIsMarkedShutNobodyOut) {
  for (std::uint64_t round = 0; round < 24; ++round) {
    remove_marks(site);
    ASSERT_TRUE(settles(site));
    site.machine(round % nodes).crash_during_io(round / nodes, true);
    site.run_for(site.world.chance.between(0s, 3s));
    power_off(site);
    if (round % 3 == 0) site.control.items.clear();
    site.start_stopped_nodes();
    ASSERT_TRUE(site.run_until([&] { return is_sealed(site); }, 20s, 100ms));
    ASSERT_TRUE(settles(site));
  }
}

}  // namespace
}  // namespace perdure::store::testing
