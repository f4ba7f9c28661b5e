// A planned move off a machine that is too slow to save its processes.

#include <gmock/gmock.h>

#include "coordinator/survey.h"
#include "store/open.h"
#include "tests/joined_sim/site.h"

namespace perdure::joined_sim {
namespace {

using coordinator::NodeAdmin;

class HandingOver : public ::testing::Test {
 protected:
  ~HandingOver() override { console_.kill(); }

  NodeAdmin::Replies ask(const NodeAdmin::Requests& requests) {
    std::optional<NodeAdmin::Replies> replies;
    console_.kill();
    console_.start<Asker>(site, requests, replies);
    EXPECT_TRUE(site.world.clock.run_until([&] { return replies.has_value(); }, Site::deadline));
    return replies.value_or(NodeAdmin::Replies{});
  }

  coordinator::ShardView view() {
    NodeAdmin::Requests requests;
    for (const auto& [node, address] : site.addresses()) requests[node];
    return coordinator::Survey(ask(requests), 1).shards[0];
  }

  /// Between two answers, when each of the owner's workers takes `job_time` over a job.
  Duration longest_gap_in_a_move(Duration job_time) {
    EXPECT_TRUE(site.found());
    const coordinator::ShardView before = view();
    const NodeId owner = before.owner.value();
    const NodeId heir{before.config().members(1)};
    site.hosts[owner.value()].set_job_latency({job_time, job_time});
    site.run_for(15s);

    NodeAdmin::Requests requests;
    requests[owner].add_hand_over()->set_heir(heir.value());
    EXPECT_THAT(ask(requests).at(owner)->refusals(), ::testing::IsEmpty());

    Duration gap{};
    Duration longest_gap{};
    for (int step = 0; step < 400; ++step) {
      const std::uint64_t answers = site.record.answers;
      site.run_for(20ms);
      gap = site.record.answers > answers ? 0ms : gap + 20ms;
      longest_gap = std::max(longest_gap, gap);
    }
    EXPECT_EQ(view().owner, heir);
    EXPECT_EQ(site.record.violations, std::vector<std::string>());
    return longest_gap;
  }

  Site site{1,
            {.shards = 1,
             .servers = {"ledger-0"},
             .routines = std::vector<std::optional<call_sim::Routine>>(
                 4, call_sim::Routine{"ledger-0", 27ms}),
             .log_file_bytes = store::Options().log_file_bytes}};

 private:
  struct Asker {
    Asker(sim::Machine& machine, const Site& site, const NodeAdmin::Requests& requests,
          std::optional<NodeAdmin::Replies>& replies)
        : admin(machine.loop(), machine.network(), site.addresses()) {
      admin.ask_each(requests, 1s, [&replies](const NodeAdmin::Replies& got) { replies = got; });
    }

    NodeAdmin admin;
  };

  sim::Machine console_{site.world, "admin"};
};

TEST_F(HandingOver, AnOwnerWhoseCheckpointsAreLateStopsNoProcessForAnother) {
  EXPECT_LT(longest_gap_in_a_move(800ms) / 1ms, 500);
}

TEST_F(HandingOver, OneWhoseCheckpointsAreOnlySlowLeavesNothingToReplay) {
  for (call_sim::ProcessModel& process : site.processes) process.diverges = true;

  EXPECT_LT(longest_gap_in_a_move(100ms) / 1ms, 1500);

  for (const call_sim::ProcessModel& process : site.processes) {
    const std::size_t issued = process.issued_max;
    site.run_for(1s);
    EXPECT_GT(process.issued_max, issued) << process.process_name();
  }
}

}  // namespace
}  // namespace perdure::joined_sim
