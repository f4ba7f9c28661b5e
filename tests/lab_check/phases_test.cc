#include "lab/check/figures/phases.h"

#include <gmock/gmock.h>

#include "lab/check/evidence/load.h"
#include "tests/lab_check/stage.h"

namespace perdure::lab::check {
namespace {

using ::testing::HasSubstr;

/// Two processes, on machines 0 and 1, which each lead a shard. Machine 2 runs the ledger.
class Phases : public ::testing::Test, public Stage {
 public:
  Phases() : Stage(2) {
    actors = {start(0), start(1)};
    evidence.lives[1][0].machine = 1;
    evidence.logs.resize(3);
    take_up_shards();
    evidence.run.steady = {now, now + second};
    now += second;
  }

  void log(int machine, const std::string& text) { evidence.logs[machine].push_back({now, text}); }

  void take_up_shards() {
    log(0, "shard 0: owned at ballot 1");
    log(1, "shard 1: owned at ballot 1");
    log(2, "ledger-0 runs here as incarnation 1");
  }

  /// It is ready 100 ms after its restore.
  void come_back(std::size_t process, std::uint32_t machine, Time probe_late) {
    Actor& actor = actors[process] = restore(actors[process], machine);
    sleep(actor, 50 * millisecond);
    evidence.lives[process].back().released = now;
    learn_of_resume(actor);
    const Sent probe = issue(actor, {.op = trace::Op::probe, .server = ledger, .handle = 3});
    sleep(actor, 47 * millisecond);
    step(actor, {.flags = trace::Step::ready});
    sleep(actor, probe_late - millisecond);
    deliver(actor, serve(probe, {{2, 1}}));
  }

  void restart(Time probe_late) {
    restart_site(20 * second);
    now += 500 * millisecond;
    take_up_shards();
    come_back(0, 0, 400 * millisecond);
    come_back(1, 1, probe_late);
    now += 5 * second;
  }

  /// A host of one core, which spends all its time in one way.
  void sample(int machine, HostSample::Count count) {
    HostSample last{.time = now};
    last.counts[count] = (now - evidence.run.load.from) / 1000;
    evidence.run.host_records.push_back({{machine}, 0, {{evidence.run.load.from}, last}});
  }

  nlohmann::ordered_json figures() {
    evidence.run.load.until = now;
    return phases_of(History(evidence));
  }

  std::vector<Actor> actors;
};

TEST_F(Phases, EachRestartHasItsTableFromItsOwnLaunch) {
  restart(second);
  restart(3 * second);
  const auto tables = figures()["recoveries"];

  ASSERT_EQ(tables.size(), 2);
  EXPECT_EQ(tables[0]["phases"]["leaders"]["last_s"], 0.5);
  EXPECT_EQ(tables[0]["phases"]["servers"]["count"], 1);
  EXPECT_EQ(tables[0]["phases"]["restored"]["half_s"], 0.5);
  EXPECT_EQ(tables[0]["phases"]["released"]["last_s"], 1.05);
  EXPECT_EQ(tables[0]["phases"]["ready"]["last_s"], 1.1);
  EXPECT_EQ(tables[0]["phases"]["answered"].dump(),
            R"({"half_s":1.0,"ninety_s":2.1,"last_s":2.1,"count":2,"each_p50_s":1.0,)"
            R"("each_p99_s":2.1})");
  EXPECT_EQ(tables[1]["phases"]["answered"]["last_s"], 4.1);
}

TEST_F(Phases, TheLastMachineIsGivenWithWhyItWasLast) {
  restart(3 * second);
  sample(0, HostSample::idle);
  sample(1, HostSample::stolen);
  const auto figures = this->figures();
  const auto& table = figures["recoveries"][0];
  const auto& last = table["last_machines"][0];

  EXPECT_EQ(last["machine"], 1);
  EXPECT_EQ(last["stolen"], 100.0);
  EXPECT_EQ(last["longest_phase"], "answered");
  EXPECT_EQ(last["awaited"].dump(),
            R"({"server":"ledger-0","machine":2,"processes":1,"mean_wait_s":3.0})");
  EXPECT_EQ(table["hosts_until_half_ready"]["until_s"], 0.6);
  EXPECT_EQ(table["hosts_until_half_ready"]["stolen"], 50.0);
  EXPECT_EQ(figures["steady_hosts"]["each"][0]["idle"], 100.0);
  EXPECT_THAT(describe_phases(figures), HasSubstr("answered  ledger-0 on 2 (1 for 3.00 s)"));
}

TEST_F(Phases, ALossCountsOnlyWhatItStruckAndFromTheCut) {
  evidence.run.faults.push_back({"power_cut", now, never, {"machine-1"}});
  now += 300 * millisecond;
  log(2, "shard 0: owned at ballot 2");
  now += 100 * millisecond;
  log(0, "shard 1: owned at ballot 2");
  come_back(1, 0, 100 * millisecond);
  now += second;
  const auto table = figures()["recoveries"][0];

  EXPECT_EQ(table["kind"], "loss");
  EXPECT_EQ(table["phases"]["leaders"]["half_s"], 0.4);
  EXPECT_FALSE(table["phases"].contains("servers"));
  EXPECT_EQ(table["phases"]["answered"]["count"], 1);
  EXPECT_EQ(table["phases"]["answered"]["last_s"], 0.6);
}

TEST_F(Phases, WhatTheNextCutInterruptsHasNoEnd) {
  restart_site(second);
  come_back(0, 0, millisecond);
  restart(second);
  const auto figures = this->figures();

  EXPECT_EQ(figures["recoveries"][0]["phases"]["ready"]["half_s"], 0.1);
  EXPECT_TRUE(figures["recoveries"][0]["phases"]["ready"]["last_s"].is_null());
  EXPECT_TRUE(figures["recoveries"][0]["phases"]["leaders"]["last_s"].is_null());
  EXPECT_EQ(figures["recoveries"][1]["phases"]["ready"]["count"], 2);
  EXPECT_THAT(describe_phases(figures), HasSubstr("0.10      -      - |"));
}

TEST_F(Phases, UnrestIsCountedOnlyWithNoFaultInEffect) {
  log(0, "shard 0: no longer owned: handed over to node-1");
  now += millisecond;
  evidence.run.faults.push_back({"pause", now, now + second, {"machine-1"}});
  log(0, "node-1 has fallen silent");
  now += 2 * second;
  log(0, "node-2 has fallen silent");
  log(0, "shard 0: its spares are needed");
  log(0, "shard 0: its spares are no longer needed");
  now += second;

  EXPECT_EQ(figures()["no_fault"].dump(),
            R"({"before_faults":{"hand_overs":1,"silences":0,"calls_for_spares":0},)"
            R"("all":{"hand_overs":1,"silences":1,"calls_for_spares":1}})");
}

TEST(Logs, GiveOnlyTheLinesThatHaveATime) {
  const auto lines = parse_log("Started: now\n1970-01-01 00:00:02.075 info: shard 1: owned\n1970-");
  ASSERT_EQ(lines.size(), 1);
  EXPECT_EQ(lines[0].time, 2075 * millisecond);
  EXPECT_EQ(lines[0].text, "shard 1: owned");
}

}  // namespace
}  // namespace perdure::lab::check
