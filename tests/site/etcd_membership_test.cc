#include <gmock/gmock.h>

#include <set>

#include "site/config/layout.h"
#include "site/config/site_file.h"
#include "site/etcd/membership.h"
#include "site/etcd/program.h"

namespace perdure::site {
namespace {

const Path file = "/site/site.toml";

Site new_site(int nodes, int racks) {
  return parse_site(format_site(lay_out({.nodes = nodes, .racks = racks}, file, 12000)), file)
      .value();
}

TEST(EtcdLayout, HasFiveVotersFromFiveRacksAndUpToTwoInReserveEachInARackOfItsOwn) {
  for (const auto& [racks, voters, reserve] :
       {std::tuple(4, 3, 0), std::tuple(5, 5, 0), std::tuple(6, 5, 1), std::tuple(10, 5, 2)}) {
    const Site site = new_site(2 * racks, racks);

    std::set<std::string> used;
    for (const Part& part : site.parts_of(Kind::etcd)) used.insert(part.machine->rack);
    EXPECT_EQ(etcd_founders(site).size(), voters) << racks;
    EXPECT_EQ(site.etcd_reserve, reserve) << racks;
    EXPECT_EQ(used.size(), voters + reserve) << racks;
  }
}

TEST(EtcdLayout, AReserveThatLeavesFewerThanThreeVotersIsRefused) {
  const auto site = parse_site("etcd_reserve = 1\n" + format_site(new_site(4, 4)), file);

  EXPECT_THAT(site ? "accepted" : site.error().message,
              ::testing::HasSubstr("'etcd_reserve' is 1, so the site needs 4 etcd parts"));
}

TEST(EtcdOutlook, DataIsGivenUpOnlyIfItsVotersAreNoMajorityAndEnoughPartsCanFoundAnother) {
  const Site site = new_site(3, 3);
  const auto outlook = [&](std::size_t fellows, std::size_t awaited, std::size_t reached) {
    return outlook_of(site,
                      {.voters = 3, .fellows = fellows, .awaited = awaited, .reached = reached});
  };

  EXPECT_EQ(outlook(2, 0, 3), Outlook::keep_data);
  EXPECT_EQ(outlook(1, 2, 1), Outlook::keep_data);
  EXPECT_EQ(outlook(1, 1, 2), Outlook::needs_awaited);
  EXPECT_EQ(outlook(1, 0, 3), Outlook::hopeless);
  EXPECT_EQ(outlook_of(site, {.reached = 3}), Outlook::needs_awaited);
  EXPECT_EQ(outlook_of(new_site(7, 7), {.voters = 5, .fellows = 2, .awaited = 3, .reached = 4}),
            Outlook::keep_data);
}

TEST(EtcdOutlook, NewPartsDoNotOutvoteASilentMajorityThatTheSiteStillLists) {
  Census census{.voters = 3, .fellows = 1, .awaited = 2, .reached = 3, .silent = 2};
  EXPECT_EQ(outlook_of(new_site(5, 5), census), Outlook::keep_data);

  census.silent = 0;
  EXPECT_EQ(outlook_of(new_site(3, 3), census), Outlook::needs_awaited);
}

TEST(EtcdProgram, GetsTheOptionThatItsReleaseKnows) {
  for (const char* old : {"etcd Version: 3.4.23\nGit SHA: none\n", "etcd Version: 3.5.21\n", ""})
    EXPECT_EQ(san_option_for(old), "--experimental-peer-skip-client-san-verification") << old;
  for (const char* version : {"3.6.0", "3.7.0-alpha.0", "3.10.1", "4.0.0"}) {
    EXPECT_EQ(san_option_for(fmt::format("etcd Version: {}\n", version)),
              "--peer-skip-client-san-verification");
  }
}

TEST(EtcdFounding, WaitsUntilThePartsThatWereNotHeardFromCannotBeAQuorum) {
  for (const int racks : {3, 5, 6, 7}) {
    const Site site = new_site(racks, racks);
    const std::size_t parts = site.parts_of(Kind::etcd).size();
    const std::size_t quorum = etcd_founders(site).size() / 2 + 1;
    for (std::size_t empty = 0; empty <= parts; ++empty) {
      EXPECT_EQ(may_found_etcd(site, empty), parts - empty < quorum) << racks << " " << empty;
    }
  }
}

TEST(EtcdMembers, OneThatHasRunIsDisownedByAClusterThatStillAwaitsIt) {
  const EtcdMember awaited{.id = "1"};
  const EtcdMember running{.id = "1", .has_run = true};

  EXPECT_TRUE(is_disowned(running, {awaited}));
  EXPECT_TRUE(is_disowned(awaited, {{.id = "2"}}));
  EXPECT_FALSE(is_disowned(running, {running}));
  EXPECT_FALSE(is_disowned(awaited, {running}));
}

TEST(EtcdMembers, APeerIsActiveOnlyWhileTheWitnessHasAConnectionToIt) {
  constexpr std::string_view metrics = R"(etcd_network_active_peers{Local="1",Remote="ff"} 1
etcd_network_active_peers{Local="1",Remote="fe"} 0
etcd_network_disconnected_peers_total{Local="1",Remote="fe"} 1
)";

  EXPECT_TRUE(is_active_peer(metrics, {.id = "255"}));
  EXPECT_FALSE(is_active_peer(metrics, {.id = "254"}));
}

TEST(EtcdMembers, ANewcomerIsALearnerIfItsVoteWouldRaiseTheQuorum) {
  for (std::size_t voters = 1; voters <= 6; ++voters) {
    const bool raises_quorum = (voters + 1) / 2 > voters / 2;

    EXPECT_EQ(add_member(EtcdMembers(voters), "https://a:1").body.contains(R"("isLearner":true)"),
              raises_quorum);
  }
}

}  // namespace
}  // namespace perdure::site
