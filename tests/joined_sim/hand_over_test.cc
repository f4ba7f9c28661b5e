// Planned moves of a shard of processes.

#include <gmock/gmock.h>

#include "store/open.h"
#include "tests/joined_sim/store_console.h"

namespace perdure::joined_sim {
namespace {

using ::testing::HasSubstr;
using ::testing::IsEmpty;

/// A site with one shard of processes, which have had their first checkpoints.
class Move {
 public:
  /// Without `has_routines`, they compute and are pre-empted at random, and one is parallel.
  explicit Move(std::uint64_t seed = 1, bool has_routines = true, std::size_t count = 4)
      : site(seed, {.shards = 1,
                    .servers = {call_sim::server_names.begin(), call_sim::server_names.end()},
                    .routines = std::vector(
                        count, has_routines ? std::optional(call_sim::Routine{"ledger-0", 10ms})
                                            : std::nullopt),
                    .log_file_bytes = store::Options().log_file_bytes}) {
    EXPECT_TRUE(site.found());
    site.coordinator.kill();
    site.run_for(has_routines ? 7s : 2s);
    before_ = view();
  }

  [[nodiscard]] NodeId giver_id() const { return before_.owner.value(); }
  [[nodiscard]] NodeId heir_id() const { return NodeId{before_.config().members(1)}; }
  Host& giver() { return site.hosts[giver_id().value()]; }
  Host& heir() { return site.hosts[heir_id().value()]; }

  coordinator::ShardView view() { return stores_.view_of(0); }
  void begin() { EXPECT_TRUE(stores_.hand_over(before_, heir_id())); }

  void drain_giver() {
    coordinator::NodeAdmin::Requests requests;
    for (const auto& [node, address] : site.addresses()) {
      requests[node].mutable_drained()->add_nodes(giver_id().value());
      requests[node].set_exclusions_version(1000);
    }
    stores_.ask(requests);
  }

  /// As with rdrand: no replay repeats what they do from now on.
  void spoil_replays() {
    for (call_sim::ProcessModel& process : site.processes) process.diverges = true;
  }

  void restart_site() {
    for (Host& host : site.hosts) host.crash(true);
    for (Host& host : site.hosts) host.start();
  }

  void slow_programs_on(Host& host, Duration run_time = 40ms) {
    for (std::size_t process = 0; process < site.processes.size(); ++process)
      host.kernels_of(process).run_time = run_time;
  }

  /// Of any process, between two of its new calls. It runs the site for `time`.
  Duration longest_pause(Duration time) {
    std::map<std::size_t, std::pair<std::size_t, Instant>> latest;
    Duration longest{};
    for (const Instant end = site.world.clock.now() + time; site.world.clock.now() < end;) {
      for (const call_sim::ProcessModel& process : site.processes) {
        const Instant now = site.world.clock.now();
        auto& [issued, at] = latest.try_emplace(process.number, 0, now).first->second;
        if (std::exchange(issued, process.issued_max) != process.issued_max) at = now;
        longest = std::max(longest, now - at);
      }
      site.run_for(2ms);
    }
    return longest;
  }

  [[nodiscard]] std::size_t count_checkpoints() const {
    std::size_t count = 0;
    for (const call_sim::ProcessModel& process : site.processes) count += process.snapshots.size();
    return count;
  }

  /// None is parked, stopped or without an owner.
  void expect_all_to_run() {
    for (const call_sim::ProcessModel& process : site.processes) {
      const auto has_called = [&, issued = process.issued_max] {
        return process.issued_max > issued + 2;
      };
      EXPECT_TRUE(site.world.clock.run_until(has_called, Site::deadline)) << process.process_name();
    }
    EXPECT_THAT(site.record.violations, IsEmpty());
  }

  Site site;

 private:
  StoreConsole stores_{site};
  coordinator::ShardView before_;
};

TEST(PlannedMove, TakesNoCheckpointAndPausesForAboutAnElection) {
  Move move;
  const std::size_t checkpoints = move.count_checkpoints();

  move.begin();

  EXPECT_LT(move.longest_pause(150ms) / 1ms, 50);
  EXPECT_EQ(move.view().owner, move.heir_id());
  EXPECT_LE(move.count_checkpoints(), checkpoints + 1);
  move.expect_all_to_run();
}

TEST(PlannedMove, NeedsNothingOfAGiversWorkers) {
  Move move;
  move.giver().set_job_latency({800ms, 800ms});
  move.site.run_for(15s);

  move.begin();

  EXPECT_LT(move.longest_pause(1s) / 1ms, 100);
  EXPECT_EQ(move.view().owner, move.heir_id());
  move.expect_all_to_run();
}

TEST(PlannedMove, TakesNoCheckpointOfAProgramThatIsSlowToHalt) {
  Move move;
  move.slow_programs_on(move.giver(), 900ms);
  move.site.run_for(1s);
  const std::size_t checkpoints = move.count_checkpoints();

  move.begin();
  while (move.view().status.changing()) continue;

  // One may have been due anyway.
  EXPECT_LE(move.count_checkpoints(), checkpoints + 1);
  move.site.run_for(50ms);
  EXPECT_EQ(move.view().owner, move.heir_id());
  move.expect_all_to_run();
}

TEST(PlannedMove, KeepsEachProcessToItsTimesForCheckpoints) {
  Move move;
  std::map<std::size_t, std::pair<std::size_t, Instant>> latest;
  for (int step = 0; step < 150; ++step) {
    if (step == 60) move.begin();
    for (const call_sim::ProcessModel& process : move.site.processes) {
      const Instant now = move.site.world.clock.now();
      auto& [count, at] = latest.try_emplace(process.number, 0, now).first->second;
      if (std::exchange(count, process.snapshots.size()) != process.snapshots.size()) at = now;
      ASSERT_LE((now - at) / 1ms, 6200) << process.process_name();
    }
    move.site.run_for(100ms);
  }
  EXPECT_EQ(move.view().owner, move.heir_id());
}

TEST(PlannedMove, MovesByCheckpointWhatCannotBeReplayedHoweverSlowThatIs) {
  for (const Duration job_time : {1ms, 100ms, 800ms}) {
    SCOPED_TRACE(job_time / 1ms);
    Move move;
    move.giver().set_job_latency({job_time, job_time});
    move.spoil_replays();
    move.site.run_for(15s);

    move.begin();
    while (move.view().status.changing()) move.site.run_for(500ms);
    move.site.run_for(1s);

    EXPECT_EQ(move.view().owner, move.heir_id());
    move.expect_all_to_run();
  }
}

TEST(PlannedMove, ParksNoProcessThatDivergesInItsLastSteps) {
  for (Duration delay{}; delay < 12ms; delay += 1500us) {
    SCOPED_TRACE(delay / 1us);
    Move move(1 + delay / 1us);
    move.begin();
    move.site.run_for(delay);

    move.spoil_replays();
    move.site.run_for(1s);

    EXPECT_EQ(move.view().owner, move.heir_id());
    move.expect_all_to_run();
  }
}

TEST(PlannedMove, IsGivenUpWithoutAPauseIfTheHeirCannotCatchUp) {
  Move move;
  move.slow_programs_on(move.heir());

  move.begin();

  EXPECT_LT(move.longest_pause(22s) / 1ms, 50);
  const coordinator::ShardView after = move.view();
  EXPECT_EQ(after.owner, move.giver_id());
  EXPECT_THAT(after.status.refusal(), HasSubstr("has not caught up"));
  move.expect_all_to_run();
}

TEST(PlannedMove, IsGivenUpIfProcessesHaveJustOutgrownTheHeirsMemory) {
  Move move;
  for (call_sim::ProcessModel& process : move.site.processes) process.resident_bytes = 1ULL << 39;

  move.begin();
  move.site.run_for(200ms);

  const coordinator::ShardView after = move.view();
  EXPECT_EQ(after.owner, move.giver_id());
  EXPECT_THAT(after.status.refusal(), HasSubstr("lacks the memory for"));
}

TEST(PlannedMove, OfADrainedNodeGoesByCheckpointIfNoHeirCanCatchUp) {
  Move move;
  for (Host& host : move.site.hosts) {
    if (&host != &move.giver()) move.slow_programs_on(host);
  }

  move.drain_giver();
  move.site.run_for(25s);

  EXPECT_NE(move.view().owner.value(), move.giver_id());
  move.expect_all_to_run();
}

TEST(PlannedMove, IsNotHeldUpByProcessesThatAreStartedMeanwhile) {
  Move move;
  move.site.world.fabric.delay(move.heir().machine.host(), move.giver().machine.host(), 100ms);
  move.begin();

  const Instant end = move.site.world.clock.now() + 1s;
  for (std::uint64_t job = 0; move.site.world.clock.now() < end; ++job) {
    remote::Request request;
    request.mutable_spawn()->set_process(ProcessId{2, job}.bytes());
    outside::Spec& spec = *request.mutable_spawn()->mutable_spec() =
        move.site.processes[0].make_spec();
    Site::add_executable(spec);
    spec.set_name(fmt::format("job-{}", job));
    spec.add_arguments("0");
    move.site.ask_with_program(spec.name(), request);
  }

  EXPECT_EQ(move.view().owner, move.heir_id());
  move.expect_all_to_run();
}

constexpr std::size_t crowd = 12;

TEST(Race, GivesTheShardOfANodeThatIsSlowToResumeToAMember) {
  Move move(1, true, crowd);
  move.restart_site();
  move.slow_programs_on(move.giver(), 1s);

  EXPECT_LT(move.longest_pause(4s) / 1ms, 2000);
  EXPECT_EQ(move.view().owner, move.heir_id());
  move.expect_all_to_run();
}

TEST(Race, LeavesTheShardWithANodeThatIsReadyFirst) {
  Move move(1, true, crowd);
  move.restart_site();
  for (Host& host : move.site.hosts) move.slow_programs_on(host, 1s);
  move.site.run_for(2s);
  ASSERT_TRUE(move.view().status.has_heir());

  move.slow_programs_on(move.giver(), 50us);
  move.site.run_for(3s);

  const coordinator::ShardView after = move.view();
  EXPECT_EQ(after.owner, move.giver_id());
  EXPECT_FALSE(after.status.changing());
  EXPECT_EQ(after.status.moves_given_up(), 0);
  move.expect_all_to_run();
}

TEST(Race, OutlastsACrashOfEitherNodeAtAnyTime) {
  for (int step = 0; step < 8; ++step) {
    SCOPED_TRACE(step);
    Move move(1, true, crowd);
    move.restart_site();
    move.slow_programs_on(move.giver(), 1s);
    for (int looks = 0; !move.view().status.has_heir(); ++looks) ASSERT_LT(looks, 2000);
    move.site.run_for(step / 2 * 15ms);

    (step % 2 == 0 ? move.giver() : move.heir()).crash(true);

    move.expect_all_to_run();
  }
}

/// Whether the processes have routines, and whether the giver crashes or the heir.
class CrashInAMove : public ::testing::TestWithParam<std::tuple<bool, bool>> {};

TEST_P(CrashInAMove, AtEachStepLosesNothing) {
  const auto [has_routines, is_giver] = GetParam();
  const Duration whole = [&] {
    Move move(1, has_routines);
    move.begin();
    const Instant began = move.site.world.clock.now();
    for (int looks = 0; move.view().owner != move.heir_id() && looks < 1000; ++looks) continue;
    EXPECT_EQ(move.view().owner, move.heir_id());
    return move.site.world.clock.now() - began;
  }();

  constexpr int steps = 20;
  for (int step = 0; step <= steps; ++step) {
    SCOPED_TRACE(step);
    Move move(1, has_routines);
    move.begin();
    move.site.run_for(whole * step / steps);

    (is_giver ? move.giver() : move.heir()).crash(step % 2 == 0);

    move.expect_all_to_run();
  }
}

INSTANTIATE_TEST_SUITE_P(, CrashInAMove, ::testing::Combine(::testing::Bool(), ::testing::Bool()));

TEST(PlannedMove, WhoseHeirDiesLetsEvenUnreplayableProcessesRunOn) {
  int times_kept = 0;
  for (Duration delay{}; delay < 30ms; delay += 2ms) {
    SCOPED_TRACE(delay / 1ms);
    Move move;
    move.spoil_replays();
    move.begin();
    move.site.run_for(delay);

    move.heir().crash(true);
    move.site.run_for(3s);

    // Otherwise it has resigned, and that is a crash like any other.
    if (move.view().status.moves_given_up() == 0) continue;
    ++times_kept;
    move.expect_all_to_run();
  }
  EXPECT_GT(times_kept, 3);
}

}  // namespace
}  // namespace perdure::joined_sim
