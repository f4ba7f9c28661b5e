#include "lab/scenario/script.h"

#include <gmock/gmock.h>

#include "lab/plan/parse.h"

namespace perdure::lab {
namespace {

using ::testing::ElementsAre;
using ::testing::Field;
using ::testing::IsEmpty;
using ::testing::SizeIs;

Plan reference(std::string_view scenario, std::uint64_t seed = 1) {
  return choose_plan(parse_workload("", "").value(), "box", scenario, seed).value();
}

Script script_of(std::string_view steps) {
  const auto workload = parse_workload(fmt::format("scenario.x.steps = [{}]", steps), "").value();
  return write_script(choose_plan(workload, "box", "x", 1).value());
}

std::set<std::string> racks_of(const Layout& layout, const Parts& parts) {
  std::set<std::string> racks;
  for (const int machine : machines_of(layout, parts)) racks.insert(layout[machine].rack);
  return racks;
}

TEST(Layout, NoRackHoldsTwoOfAControlService) {
  const Layout layout = spread_parts(reference("steady").scale);
  for (const std::string kind : {"etcd-", "names-", "coordinator-"}) {
    const Parts parts =
        those_of(all_parts(layout), [&](auto& part) { return part.starts_with(kind); });
    EXPECT_GE(parts.size(), 2);
    EXPECT_EQ(racks_of(layout, parts).size(), parts.size());
  }
  EXPECT_THAT(those_of(all_parts(layout), is_server), SizeIs(133));
}

TEST(Layout, NamesReplicasGrowWithTheServers) {
  for (const auto& [servers, replicas] : {std::pair(133, 3), {2000, 8}, {6500, 15}}) {
    const Layout layout =
        spread_parts({.racks = 10, .machines = 20, .servers = {.queue = servers}});
    EXPECT_THAT(those_of(all_parts(layout), is_naming), SizeIs(replicas));
  }
}

TEST(Script, ThePowerReturnsToTheRackThatLostIt) {
  const Script script = write_script(reference("rack-loss"));
  EXPECT_THAT(machines_of(script.layout, script.cues[0].victims), SizeIs(2));
  EXPECT_THAT(racks_of(script.layout, script.cues[0].victims), SizeIs(1));
  EXPECT_EQ(script.cues[1].victims, script.cues[0].victims);
  EXPECT_THAT(script.finale, IsEmpty());
}

Plan faults(std::string_view scale, std::string_view scenario, std::uint64_t seed) {
  return choose_plan(load_workload(FAULTS).value(), scale, scenario, seed, 3600).value();
}

TEST(Mix, TheSeedAloneDecidesIt) {
  EXPECT_EQ(faults("tiny", "random", 1), faults("tiny", "random", 1));
  EXPECT_NE(faults("tiny", "random", 1).scenario, faults("tiny", "random", 2).scenario);
  EXPECT_GE(faults("tiny", "random", 1).scenario.measure_s, 3600);
}

TEST(Mix, HarmsOneRacksDisksAtATimeAndLeavesTheSiteWhole) {
  const std::set harms{Action::wipe_disk, Action::restore_old_disk, Action::corrupt_blobs,
                       Action::corrupt_logs};
  for (std::uint64_t seed = 0; seed < 10; ++seed) {
    for (const Plan& plan : {faults("small", "random", seed), faults("dozen", "apart", seed)}) {
      const Script script = write_script(plan);
      EXPECT_THAT(script.finale, IsEmpty());
      EXPECT_THAT(script.layout, SizeIs(plan.scale.machines));
      double last_harm_s = -100;
      for (const Cue& cue : script.cues) {
        EXPECT_THAT(cue.victims, ::testing::Not(IsEmpty())) << name_of(cue.action);
        if (!harms.contains(cue.action)) continue;
        std::set<std::string> racks;
        for (const int machine : machines_of(script.layout, cue.victims)) {
          racks.insert(script.layout[machine].rack);
        }
        EXPECT_THAT(racks, SizeIs(1));
        EXPECT_GT(cue.at_s - std::exchange(last_harm_s, cue.at_s), 20);
      }
    }
  }
}

TEST(Mix, CannotHoldItself) {
  const auto workload = parse_workload(R"(scenario.x.mix = { of = ["x"], for_s = 9 })", "").value();
  EXPECT_THAT(choose_plan(workload, "tiny", "x", 1).error().message,
              ::testing::HasSubstr("cannot be in a mix"));
}

TEST(Script, AStepCanStrikeTheSameVictimsAsTheOneBefore) {
  const Script script = script_of(R"({ at_s = 0, do = "cut_off", what = "rack", count = 1 },
                                     { at_s = 1, do = "pause", same = true })");
  EXPECT_EQ(script.cues[1].victims, script.cues[0].victims);
}

TEST(Script, TheSeedChoosesTheVictims) {
  const auto victims = [](int seed) {
    return write_script(reference("hiccup", seed)).cues[0].victims;
  };
  EXPECT_EQ(victims(1), victims(1));
  EXPECT_NE(victims(1), victims(2));
}

TEST(Mix, BacksUpJustTheDiskThatItRestoresNext) {
  const Script script = write_script(faults("small", "random", 1));
  Parts backed_up;
  int restores = 0;
  for (const Cue& cue : script.cues) {
    if (cue.action == Action::back_up_disk) backed_up = cue.victims;
    if (cue.action != Action::restore_old_disk) continue;
    EXPECT_EQ(std::exchange(backed_up, {}), cue.victims);
    ++restores;
  }
  EXPECT_GT(restores, 0);
}

TEST(Script, TheFinaleRestoresTheRackThatAShareLeftDark) {
  const Script script = write_script(reference("dark-rack"));
  EXPECT_THAT(machines_of(script.layout, script.victims_of(Action::restore_old_disk)), SizeIs(1));
  EXPECT_THAT(racks_of(script.layout, script.cues[2].victims), SizeIs(9));
  ASSERT_THAT(script.finale, ElementsAre(Field(&Cue::action, Action::power_on)));
  EXPECT_THAT(racks_of(script.layout, script.finale[0].victims), SizeIs(1));
}

TEST(Script, LateServersLaunchOnceEachAndAreNotRestartedBeforeThat) {
  const Script script = write_script(reference("storm"));
  Parts waiting = script.cues[1].exceptions;
  EXPECT_THAT(waiting, SizeIs(13));
  EXPECT_TRUE(std::ranges::is_sorted(script.cues, {}, &Cue::at_s));
  for (const Cue& cue : script.cues) {
    if (cue.is_late_launch) {
      EXPECT_EQ(waiting.erase(*cue.victims.begin()), 1);
      EXPECT_LE(cue.at_s, 190);
    } else if (cue.action == Action::restart_servers) {
      EXPECT_THAT(cue.victims, SizeIs((133 - waiting.size()) / 20));
      for (const std::string& server : cue.victims) EXPECT_FALSE(waiting.contains(server));
    }
  }
  EXPECT_THAT(waiting, IsEmpty());
}

TEST(Script, APartThatIsStruckAloneGetsAMachineOfItsOwn) {
  const Script script = script_of("{ at_s = 0, do = 'power_cut', what = 'naming', count = 2 }");
  ASSERT_THAT(script.layout, SizeIs(22));
  EXPECT_THAT(machines_of(script.layout, script.cues[0].victims), ElementsAre(20, 21));
  EXPECT_THAT(script.layout[20].parts, ElementsAre(::testing::StartsWith("names-")));
}

TEST(Script, EachCutOffRackIsAnIslandUntilItReconnects) {
  const Script script = script_of(R"({ at_s = 0, do = 'cut_off', what = 'rack', count = 2 },
                                     { at_s = 1, do = 'reconnect', what = 'rack', count = 1 })");
  ASSERT_THAT(script.cues[0].islands, SizeIs(2));
  EXPECT_THAT(racks_of(script.layout, script.cues[0].islands[0]), SizeIs(1));
  EXPECT_THAT(script.cues[1].islands, ElementsAre(script.finale.at(0).victims));
}

TEST(Script, HalfOfTheClocksStepBackwards) {
  const Script script = script_of("{ at_s = 0, do = 'step_clock', what = 'machine', share = 0.3 }");
  EXPECT_THAT(machines_of(script.layout, script.cues[0].victims), SizeIs(6));
  EXPECT_THAT(machines_of(script.layout, script.cues[0].exceptions), SizeIs(3));
}

TEST(Script, OnlyARackLossIsTimedFromItsCut) {
  for (const auto* loss : {"rack-loss", "rack-gone", "two-racks"}) {
    EXPECT_TRUE(is_rack_loss(reference(loss).scenario)) << loss;
  }
  for (const auto* other : {"steady", "site-restart", "storm", "dark-rack", "hiccup"}) {
    EXPECT_FALSE(is_rack_loss(reference(other).scenario)) << other;
  }
}

}  // namespace
}  // namespace perdure::lab
