#include "lab/plan/parse.h"

#include <gmock/gmock.h>

namespace perdure::lab {
namespace {

using ::testing::AllOf;
using ::testing::HasSubstr;
using ::testing::StartsWith;

Workload parsed(std::string_view text) { return parse_workload(text, "w.toml").value(); }

std::string refusal(std::string_view text) {
  const auto workload = parse_workload(text, "w.toml");
  return workload ? "accepted" : workload.error().message;
}

TEST(Workload, TheStructsDefaultsAreTheReferenceWorkloads) {
  const Workload reference = parsed("");
  EXPECT_EQ(reference.seed, Workload{}.seed);
  EXPECT_EQ(reference.process, ProcessPlan{});
  EXPECT_EQ(reference.calls, CallPlan{});
  EXPECT_EQ(reference.leases, LeasePlan{});
}

TEST(Workload, AKeyThatIsLeftOutHasTheReferenceValue) {
  const Workload workload = parsed(R"(
    scale.tiny = { processes = 7, servers = { queue = 9 } }
    calls.mix = { read = 1 }
    process.heap_kib = { fixed = 64 }
    scenario.site-restart.warm_s = 2)");
  EXPECT_EQ(workload.scales.at("tiny"), (Scale{4, 8, 7, {5, 9, 2}}));
  EXPECT_EQ(workload.calls.mix, Mix{.read = 1});
  EXPECT_EQ(workload.process.heap_kib, (Distribution{64, 0, 64}));
  EXPECT_EQ(workload.scenarios.at("site-restart").warm_s, 2);
  EXPECT_EQ(workload.scenarios.at("site-restart").steps.size(), 2);
}

TEST(Workload, StepsKeepTheirChoicesAndAreOrderedByTime) {
  const Scenario scenario = parsed(R"([scenario.storm]
    steps = [
      { at_s = 9, do = "Restart_Servers", share = 0.05 },
      { at_s = 0.5, do = "power_on", what = "rack", count = 2, late_servers = { share = 0.1, up_to_s = 3 } },
    ])")
                                .scenarios.at("storm");
  EXPECT_THAT(scenario.steps,
              ::testing::ElementsAre(Step{0.5, Action::power_on, Target::rack, {}, 2, {0.1, 3}},
                                     Step{9, Action::restart_servers, Target::servers, 0.05}));
}

TEST(Workload, CrlfAndAByteOrderMarkChangeNothing) {
  EXPECT_EQ(parsed("\xEF\xBB\xBFseed = 5\r\n\r\n[leases]\r\n\tterm_s = 20\r\n"),
            parsed("seed = 5\n[leases]\nterm_s = 20\n"));
}

TEST(Workload, AnUnknownKeyIsNamedWithItsLine) {
  EXPECT_THAT(refusal("seed = 1\n[calls]\ntimeout = 2\n"),
              AllOf(StartsWith("w.toml:3: calls.timeout "), HasSubstr("timeout_s")));
  EXPECT_THAT(refusal("[scenario.x]\nsteps = [\n{ at = 1, do = 'pause' }]"),
              StartsWith("w.toml:3: scenario.x.steps.at "));
  EXPECT_THAT(refusal("process.heap_kib = { fixed = 8, cap = 9 }"), HasSubstr("heap_kib.cap "));
}

TEST(Workload, ABadValueIsNamedWithItsLine) {
  for (const std::string text :
       {"process.cpu_share = 1.5", "process.cpu_share = nan", "process.cpu_share = 'half'",
        "calls.max_outstanding = 2.5", "calls.max_outstanding = true", "seed = -1",
        "seed = ", "calls = 3", "calls.payload_bytes = { cap = 2 }", "scale.tiny.racks = 9",
        "scale.new.racks = 1", "process.journal_write_bytes = { median = 9 }",
        "scenario.x.steps = [{ at_s = 0, do = 'explode' }]", "scenario.x.steps = [{ at_s = 0 }]",
        "scenario.x.steps = [{ at_s = 0, do = 'pause', share = 1, count = 1 }]"}) {
    EXPECT_THAT(refusal("\n" + text), StartsWith("w.toml:2: ")) << text;
  }
}

TEST(Workload, AnUnknownScaleListsTheKnownOnes) {
  const auto plan = choose_plan(parsed(""), "huge", "steady", {});
  EXPECT_THAT(plan.error().message, AllOf(HasSubstr("\"huge\""), HasSubstr("small, tiny")));
}

}  // namespace
}  // namespace perdure::lab
