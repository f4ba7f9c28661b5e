#include "health/judge.h"

#include <gmock/gmock.h>

namespace perdure::health {
namespace {

using site::Kind;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;

/// A healthy site of three nodes with one shard and one volume shard, which node 0 owns.
struct HealthTest : testing::Test {
  HealthTest() {
    site.shard_count = 1;
    for (std::uint64_t number = 0; number < 3; ++number) {
      const std::string name = fmt::format("node-{}", number);
      const auto machine = std::make_shared<site::Machine>(site::Machine{.name = name});
      site.parts.push_back({.name = name, .number = number, .machine = machine});
      readings.push_back({name, Kind::node, {}});
      store::ShardStatus& status = *stores[NodeId{number}]->add_shards();
      status.set_ballot(1);
      status.set_owned(number == 0);
      status.mutable_config()->set_shard_count(1);
      for (int member = 0; member < 3; ++member) status.mutable_config()->add_members(member);
      (*stores[NodeId{number}]->add_shards() = status).mutable_config()->set_shard(1);
    }
  }

  store::ShardStatus& replica(std::uint64_t node) {
    return *stores[NodeId{node}]->mutable_shards(0);
  }
  [[nodiscard]] Problems problems() const { return judge(site, {stores, 1}, readings); }
  [[nodiscard]] std::vector<std::string> headlines() const {
    std::vector<std::string> found;
    for (const Problem& problem : problems()) found.push_back(problem.headline);
    return found;
  }

  site::Site site;
  coordinator::NodeAdmin::Replies stores;
  std::vector<Reading> readings;
};

TEST_F(HealthTest, AReplicaThatIsBeingRefilledIsAProblemThoughEveryPartAnswers) {
  EXPECT_THAT(headlines(), IsEmpty());
  replica(0).add_ailing(2);

  EXPECT_THAT(headlines(), ElementsAre("1 node catching up"));
  EXPECT_THAT(problems().front().details(), ElementsAre("node-2: 1 replica"));
}

TEST_F(HealthTest, AShardThatLacksAMemberIsAProblemUnlessANodeIsRetired) {
  replica(0).mutable_config()->mutable_members()->RemoveLast();
  ASSERT_THAT(headlines(), ElementsAre("1 shard short of a replica"));
  EXPECT_THAT(problems().front().details(), ElementsAre(testing::HasSubstr("most of etcd")));

  stores[NodeId{0}]->add_retired(2);
  stores[NodeId{0}]->set_exclusions_version(1);
  EXPECT_THAT(headlines(), IsEmpty());
}

TEST_F(HealthTest, ASiteThatAwaitsItsImportSaysForWhichNode) {
  for (auto& [node, reply] : stores) reply->mutable_shards()->RemoveLast();
  stores[NodeId{2}] = fail(ETIMEDOUT, "no answer");

  EXPECT_EQ(headlines().front(), "Recovering 1 volume shard");
  EXPECT_THAT(problems().front().details(), ElementsAre(testing::HasSubstr("needs node-2")));
}

TEST_F(HealthTest, TheLossOfARackNamesTheRack) {
  for (const int node : {1, 2}) {
    site.parts[node].machine = std::make_shared<site::Machine>(site::Machine{.rack = "east"});
  }
  readings[1].page = fail(ETIMEDOUT, "it does not answer");
  EXPECT_THAT(headlines(), testing::Contains("1 node down"));

  readings[2].page = readings[1].page;
  EXPECT_THAT(headlines(), testing::Contains("2 nodes down, with all of east"));
}

TEST_F(HealthTest, AQuarantineIsListedWithItsReasonAndItsEnd) {
  (*stores[NodeId{0}]->mutable_quarantined())[2] = store::SLOW_DISK;
  stores[NodeId{0}]->set_exclusions_version(1);

  ASSERT_THAT(headlines(), ElementsAre("1 node in quarantine"));
  EXPECT_THAT(problems().front().details(),
              ElementsAre("node-2: its disk was far slower than other nodes'; this ends after 600 "
                          "s without a relapse"));
}

TEST_F(HealthTest, AShardWithoutAnOwnerIsRecoveringOnlyWhileItHasAQuorum) {
  replica(0).set_owned(false);
  EXPECT_THAT(headlines(), ElementsAre("Recovering 1 shard"));

  for (const int node : {0, 1, 2}) replica(node).set_lacks_quorum(true);
  EXPECT_THAT(headlines(), ElementsAre("1 shard with no quorum"));
}

TEST_F(HealthTest, WhatNodesSeeInThemselvesIsSummedWithTheUrgentFirst) {
  readings[0].page->gauge("perdure_checkpoints_overdue", "", 3);
  readings[1].page->gauge("perdure_checkpoints_overdue", "", 4);
  readings[1].page->gauge("perdure_shards_unsteady", "", 2);
  readings[2].page->gauge("perdure_disk_failing", "", 1, "No space left on device");

  EXPECT_THAT(headlines(),
              ElementsAre("1 disk full or failing", "2 shards failing over again and again",
                          "7 processes late with checkpoints"));
  EXPECT_THAT(text_of(problems()), HasSubstr("node-2: No space left on device"));
}

TEST_F(HealthTest, EachGaugeBecomesItsProblemOnlyPastItsThreshold) {
  struct Case {
    const char* gauge;
    double calm;
    double troubled;
    std::string_view kind;
    bool is_urgent;
  };
  for (const Case& one :
       {Case{"perdure_disk_failing", 0, 1, "disk-failing", true},
        Case{"perdure_blobs_lost", 0, 2, "data-lost", true},
        Case{"perdure_log_write_dropped", 0, 1, "log-write-dropped", false},
        Case{"perdure_shards_unreadable", 0, 1, "shard-unreadable", true},
        Case{"perdure_server_ready", 1, 0, "server-waiting", true},
        Case{"perdure_server_unlogged", 0, 1, "server-held", true},
        Case{"perdure_server_hung", 0, 1, "server-hung", true},
        Case{"perdure_server_database_open", 0, 1, "database-open", false},
        Case{"perdure_server_database_unchecked", 0, 1, "database-unchecked", false},
        Case{"perdure_shards_unsteady", 0, 1, "failovers", true},
        Case{"perdure_processes_stuck", 0, 1, "stuck", false},
        Case{"perdure_checkpoints_overdue", 0, 3, "checkpoints-late", false},
        Case{"perdure_disk_free_bytes", 11, 9, "disk-filling", false},
        Case{"process_open_fds", 79, 81, "descriptors-short", false}}) {
    const auto problems_at = [&](double value) {
      metrics::Page& page = *(readings[0].page = metrics::Page());
      page.gauge(one.gauge, "", value);
      if (!page.has("perdure_disk_free_bytes")) page.gauge("perdure_disk_free_bytes", "", 100);
      page.gauge("perdure_disk_size_bytes", "", 100);
      page.gauge("process_max_fds", "", 100);
      return problems();
    };

    EXPECT_THAT(problems_at(one.calm), IsEmpty()) << one.gauge;
    const Problems found = problems_at(one.troubled);
    ASSERT_EQ(found.size(), 1) << one.gauge;
    EXPECT_EQ(std::pair(found[0].kind, found[0].is_urgent), std::pair(one.kind, one.is_urgent));
  }
}

TEST_F(HealthTest, CoordinatorsOfWhichNoneIsElectedAreAProblem) {
  readings.push_back({"coordinator-0", Kind::coordinator, {}});
  readings.push_back({"coordinator-1", Kind::coordinator, {}});
  EXPECT_THAT(headlines(), ElementsAre("No coordinator is elected"));

  readings.back().page->gauge("perdure_coordinator_elected", "", 1);
  EXPECT_THAT(headlines(), IsEmpty());
}

TEST_F(HealthTest, AReasonIsKeptFromThoseWhoOnlyScrape) {
  readings.push_back({"ledger-0", Kind::ledger, {}});
  readings.back().page->gauge("perdure_server_ready", "", 0, "db1 refuses user books");
  metrics::Page page;
  report(problems(), page);

  EXPECT_THAT(page.text(),
              HasSubstr(R"(perdure_urgent_problem{problem="server-waiting",part="ledger-0"} 1)"));
  EXPECT_THAT(page.text() + readings.back().page->text(), Not(HasSubstr("db1")));
}

}  // namespace
}  // namespace perdure::health
