// Planned moves of a volume shard, with real servers and their callers.

#include <gmock/gmock.h>

#include "store/open.h"
#include "tests/joined_sim/store_console.h"
#include "volumes/layout.h"

namespace perdure::joined_sim {
namespace {

class ServerMove {
 public:
  ServerMove() {
    EXPECT_TRUE(site.found());
    site.coordinator.kill();
    site.run_for(2s);
    before_ = view();
  }

  [[nodiscard]] NodeId heir_id() const { return NodeId{before_.config().members(2)}; }
  Host& giver() { return site.hosts[before_.owner.value().value()]; }
  Host& heir() { return site.hosts[heir_id().value()]; }
  coordinator::ShardView view() { return stores_.view_of(site.shape.shards); }
  void begin() { EXPECT_TRUE(stores_.hand_over(before_, heir_id())); }

  /// Between two answers to any processes. It runs the site for `time`.
  Duration longest_pause(Duration time) {
    Duration pause{};
    Duration longest{};
    for (; time > Duration{}; time -= 1ms) {
      const std::uint64_t answers = site.record.answers;
      site.run_for(1ms);
      pause = site.record.answers > answers ? 0ms : pause + 1ms;
      longest = std::max(longest, pause);
    }
    return longest;
  }

  void expect_answers() {
    const auto are_many = [&, first = site.record.answers] {
      return site.record.answers > first + 50;
    };
    EXPECT_TRUE(site.world.clock.run_until(are_many, Site::deadline));
    EXPECT_THAT(site.record.violations, ::testing::IsEmpty());
  }

  Site site{1,
            {.shards = 1,
             .servers = {"ledger-0"},
             .routines = std::vector<std::optional<call_sim::Routine>>(
                 4, call_sim::Routine{"ledger-0", 10ms}),
             .log_file_bytes = store::Options().log_file_bytes}};

 private:
  StoreConsole stores_{site};
  coordinator::ShardView before_;
};

TEST(MoveOfServers, NeedsNothingOfTheGiversWorkers) {
  ServerMove move;
  move.giver().set_job_latency({800ms, 800ms});

  move.begin();

  EXPECT_LT(move.longest_pause(2 * volumes::lease) / 1ms, 50);
  EXPECT_EQ(move.view().owner, move.heir_id());
  move.expect_answers();
}

/// Whether the giver crashes, or the heir.
class CrashInAMoveOfServers : public ::testing::TestWithParam<bool> {};

// The move does little while the last lease runs out.
TEST_P(CrashInAMoveOfServers, AtEachStepLosesNothing) {
  for (int step = 0; step < 20; ++step) {
    SCOPED_TRACE(step);
    ServerMove move;
    move.begin();
    move.site.run_for(step < 4 ? step * 4ms : volumes::lease + (step - 4) * 3ms);

    (GetParam() ? move.giver() : move.heir()).crash(step % 2 == 0);

    move.expect_answers();
  }
}

INSTANTIATE_TEST_SUITE_P(, CrashInAMoveOfServers, ::testing::Bool());

}  // namespace
}  // namespace perdure::joined_sim
