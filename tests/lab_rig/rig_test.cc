#include <gmock/gmock.h>

#include <csignal>
#include <thread>

#include "lab/rig/host_rig.h"
#include "tests/base/scratch_folder.h"

namespace perdure::lab {
namespace {

using ::testing::Contains;
using ::testing::HasSubstr;

/// Entered before any test starts a thread. Without root, the tests that need it are skipped.
const Result<Sandbox> sandbox = Sandbox::enter();

/// Says what came of a connection to port 7 of $1, where nothing listens.
constexpr const char* knock = R"(
  timeout 1 bash -c ": </dev/tcp/$1/7" 2>&1 | grep -q refused && echo reset || echo silence)";

class FolderRig : public ::testing::Test {
 protected:
  void SetUp() override { start(fail(EPERM, "not asked for")); }

  void start(const Result<Sandbox>& rights) {
    std::vector<MachineSpec> specs{{.name = "a", .has_dials = true},
                                   {.name = "b", .keeps_old_disk = true},
                                   {.name = "c", .has_slow_disk = true}};
    for (MachineSpec& spec : specs) spec.returns_space = returns_space_;
    auto made = make_host_rig(rights, specs, scratch_.path() / "machines", PROGRAMS);
    ASSERT_TRUE(made) << made.error().message;
    rig_ = std::move(*made);
    for (const int index : {0, 1, 2}) switch_on(index);
  }

  void switch_on(int index) {
    const Result<> switched = rig_->machine(index).switch_on();
    ASSERT_TRUE(switched) << switched.error().message;
  }

  /// Runs a script in the machine's folder, and returns what it printed.
  std::string shell(int index, const std::string& script, const std::string& argument = "") {
    const Path log = scratch_.path() / fmt::format("log-{}", ++scripts_);
    Machine& machine = rig_->machine(index);
    const auto job =
        machine.prepare({{"bash", "-c", "cd $0; " + script, machine.folder(), argument}}, log)
            .value();
    job->start();
    const Result<> done = job->wait(60s);
    return read_file(log).value() + (done ? "" : done.error().message);
  }

  int start_daemon(int index) { return std::stoi(shell(index, "setsid sleep 600 & echo $!")); }

  static bool becomes(int pid, char state) {
    for (int tries = 0; tries < 6000; ++tries, std::this_thread::sleep_for(10ms)) {
      const auto stat = read_file(fmt::format("/proc/{}/stat", pid));
      if (stat && stat->contains(fmt::format(") {} ", state))) return true;
    }
    return false;
  }

  testing::ScratchFolder scratch_;
  std::unique_ptr<Rig> rig_;
  int scripts_ = 0;
  bool returns_space_ = false;
};

class TrueRig : public FolderRig {
 protected:
  void SetUp() override {
    if (!sandbox) GTEST_SKIP() << sandbox.error().message;
    start(sandbox);
  }

  std::string knock_on(int from, int to) { return shell(from, knock, rig_->machine(to).host()); }
};

class LongRig : public TrueRig {
 protected:
  LongRig() { returns_space_ = true; }
};

TEST_F(FolderRig, SaysThatItsFaultsAreMild) {
  EXPECT_THAT(rig_->shortcomings(), Contains(HasSubstr("unsynced")));
  EXPECT_FALSE(rig_->isolate({{0}}));
}

TEST_F(FolderRig, APowerCutEndsTheVictimsDetachedProcessesAndNoOthers) {
  const int victim = start_daemon(0);
  const int bystander = start_daemon(1);
  ASSERT_TRUE(rig_->cut_power({0}));
  EXPECT_NE(::kill(victim, 0), 0);
  EXPECT_EQ(::kill(bystander, 0), 0);
  rig_.reset();
  EXPECT_NE(::kill(bystander, 0), 0);
}

TEST_F(FolderRig, APauseLastsUntilItIsUndone) {
  const int daemon = start_daemon(2);
  ASSERT_TRUE(rig_->pause({2}));
  EXPECT_TRUE(becomes(daemon, 'T'));
  ASSERT_TRUE(rig_->unpause({2}));
  EXPECT_TRUE(becomes(daemon, 'S'));
}

TEST_F(FolderRig, AMachineCrashesOnlyItsOwnProcesses) {
  const int daemon = start_daemon(0);
  EXPECT_FALSE(rig_->machine(1).crash(daemon));
  EXPECT_EQ(rig_->usage({&daemon, 1}).at(0).head.processes, 1);
  EXPECT_TRUE(rig_->machine(0).crash(daemon));
}

TEST_F(FolderRig, AFailedCommandIsReported) {
  EXPECT_THAT(shell(0, "exit 3"), HasSubstr("exited with 3"));
}

TEST_F(FolderRig, AStepMovesOnlyTheVictimsWallClockEvenInARunningProgram) {
  const std::time_t before = std::time(nullptr);
  shell(0, "mkfifo go told; (read <go; printf '%(%s)T' -1 >told) &");
  ASSERT_TRUE(rig_->machine(0).step_clock(-600s));
  EXPECT_NEAR(std::stol(shell(0, "echo >go; cat told")), before - 600, 200);
  EXPECT_NEAR(std::stol(shell(1, "date +%s")), before, 200);
}

TEST_F(TrueRig, APowerCutDropsOnlyUnsyncedWrites) {
  EXPECT_THAT(rig_->shortcomings(), ::testing::Not(Contains(HasSubstr("unsynced"))));
  shell(0, "echo safe >file; sync file .; echo lost >>file");
  ASSERT_TRUE(rig_->cut_power({0}));
  switch_on(0);
  EXPECT_EQ(shell(0, "cat file"), "safe\n");
}

TEST_F(TrueRig, AMachineWithoutPowerIsSilentUntilItReturns) {
  EXPECT_EQ(knock_on(0, 1), "reset\n");
  ASSERT_TRUE(rig_->cut_power({1}));
  EXPECT_EQ(knock_on(0, 1), "silence\n");
  switch_on(1);
  EXPECT_EQ(knock_on(0, 1), "reset\n");
}

TEST_F(TrueRig, APowerCutClosesNoConnection) {
  shell(1, R"sh(mkfifo ready; /usr/bin/python3 -c "if True:
    import signal, socket
    server = socket.create_server(('', 9))
    open('ready', 'w').close()
    signal.pause()" & cat ready)sh");
  shell(0, R"(mkfifo go told; exec 3<>/dev/tcp/$1/9
              (read <go; read -t 1 <&3; [ $? -gt 128 ] && echo open || echo closed) >told &)",
        rig_->machine(1).host());
  ASSERT_TRUE(rig_->cut_power({1}));
  EXPECT_EQ(shell(0, "echo >go & cat told"), "open\n");
}

TEST_F(TrueRig, ArrivalsAreCountedForEachPort) {
  shell(1, R"sh(mkfifo ready; /usr/bin/python3 -c "if True:
    import signal, socket
    server = socket.create_server(('', 9))
    open('ready', 'w').close()
    client = server.accept()[0]
    client.send(client.recv(5, socket.MSG_WAITALL))
    signal.pause()" & cat ready)sh");
  shell(0, "exec 3<>/dev/tcp/$1/9; echo four >&3; read <&3; sleep 600 &", rig_->machine(1).host());
  const auto [connections, segments, bytes] = rig_->machine(1).arrivals().value().at(9);
  EXPECT_EQ(std::tuple(connections, segments, bytes), std::tuple(1, 1, 5));
}

TEST_F(TrueRig, AnIslandReachesOnlyItself) {
  ASSERT_TRUE(rig_->isolate({{0, 1}}));
  EXPECT_EQ(knock_on(0, 1), "reset\n");
  EXPECT_EQ(knock_on(0, 2), "silence\n");
  EXPECT_EQ(knock_on(2, 1), "silence\n");
  ASSERT_TRUE(rig_->isolate({}));
  EXPECT_EQ(knock_on(2, 1), "reset\n");
}

TEST_F(TrueRig, AnOldDiskHoldsWhatWasSyncedWhenItWasKept) {
  shell(1, "echo old >file; sync file .; echo unsynced >>file");
  ASSERT_TRUE(rig_->machine(1).keep_old_disk());
  shell(1, "echo new >>file; sync file");
  ASSERT_TRUE(rig_->cut_power({1}));
  ASSERT_TRUE(rig_->machine(1).read_disk([](const Path& disk) -> Result<> {
    EXPECT_EQ(read_file(disk / "file").value_or(""), "old\nunsynced\nnew\n");
    return {};
  }));
  ASSERT_TRUE(rig_->machine(1).restore_old_disk());
  switch_on(1);
  EXPECT_EQ(shell(1, "cat file"), "old\n");
}

TEST_F(LongRig, APowerCutUndoesAnUnsyncedWriteAndAnUnsyncedRemoval) {
  const std::string synced =
      shell(0, "seq 200000 >big; echo safe >file; sync -f .; cksum file big");
  shell(0, "echo lost >>file; rm big");
  ASSERT_TRUE(rig_->cut_power({0}));
  switch_on(0);
  EXPECT_EQ(shell(0, "cksum file big"), synced);
}

TEST_F(LongRig, AnOldDiskStillHoldsWhatWasFreedAfterItWasKept) {
  const std::string kept = shell(1, "seq 200000 >old; sync -f .; ls; cksum old");
  ASSERT_TRUE(rig_->machine(1).keep_old_disk());
  shell(1, "rm old; sync -f .; fstrim .; echo new >new; sync -f .");
  ASSERT_TRUE(rig_->cut_power({1}));
  ASSERT_TRUE(rig_->machine(1).restore_old_disk());
  switch_on(1);
  EXPECT_EQ(shell(1, "ls; cksum old"), kept);
}

/// Only the least time is asserted, since a busy host makes everything slower still.
template <typename Work>
Duration time_of(const Work& work) {
  const Instant began = Instant::clock::now();
  work();
  return Instant::clock::now() - began;
}

TEST_F(TrueRig, ASlowDiskHoldsUpWritebackAndStaysSlowThroughAPowerCut) {
  const std::string sum = shell(2, "seq 150000 >file; cksum file");
  ASSERT_TRUE(rig_->machine(2).set_speed({.disk = {.mib_per_s = 2}}));
  EXPECT_GE(time_of([&] { shell(2, "sync -f ."); }), 400ms);
  ASSERT_TRUE(rig_->cut_power({2}));
  switch_on(2);
  EXPECT_GE(time_of([&] { EXPECT_EQ(shell(2, "cksum file"), sum); }), 400ms);
}

TEST_F(TrueRig, AStalledDiskEndsNoSyncUntilItGoesOn) {
  shell(2, "echo kept >file");
  Machine& machine = rig_->machine(2);
  ASSERT_TRUE(machine.set_speed({.disk = {.stalled = true}}));
  const auto sync =
      machine.prepare({{"sync", machine.folder() / "file"}}, scratch_.path() / "log").value();
  sync->start();
  EXPECT_EQ(sync->wait(500ms).error().code, ETIMEDOUT);
  ASSERT_TRUE(machine.set_speed({}));
  EXPECT_TRUE(sync->wait(60s));
}

TEST_F(TrueRig, APowerCutEndsAStall) {
  shell(2, "echo safe >file; sync file .; echo new >other");
  ASSERT_TRUE(rig_->machine(2).set_speed({.disk = {.stalled = true}}));
  shell(2, "sync other &");
  ASSERT_TRUE(rig_->cut_power({2}));
  switch_on(2);
  EXPECT_EQ(shell(2, "cat file"), "safe\n");
}

TEST_F(FolderRig, ASlowCpuStopsItsProcessesByTurnsAndWakesNoneThatIsPaused) {
  const int victim = start_daemon(0);
  ASSERT_TRUE(rig_->machine(0).set_speed({.cpu = 0.5}));
  EXPECT_TRUE(becomes(victim, 'T'));
  EXPECT_TRUE(becomes(victim, 'S'));
  ASSERT_TRUE(rig_->pause({0}));
  ASSERT_TRUE(becomes(victim, 'T'));
  const auto times_run = [&] {
    const std::string counts = read_file(fmt::format("/proc/{}/schedstat", victim)).value();
    return counts.substr(counts.rfind(' '));
  };
  const std::string paused = times_run();
  std::this_thread::sleep_for(200ms);
  EXPECT_EQ(times_run(), paused);
}

TEST_F(TrueRig, ALossyLinkLosesOnlyItsOwnPackets) {
  ASSERT_TRUE(rig_->machine(1).set_speed({.link = {.loss = 1}}));
  EXPECT_EQ(knock_on(0, 1), "silence\n");
  EXPECT_EQ(knock_on(0, 2), "reset\n");
  ASSERT_TRUE(rig_->machine(1).set_speed({}));
  EXPECT_EQ(knock_on(0, 1), "reset\n");
}

TEST_F(TrueRig, ASlowLinkIsSlowBothWaysAndAfterAPowerCut) {
  shell(1, R"sh(mkfifo ready; /usr/bin/python3 -c "if True:
    import socket
    server = socket.create_server(('', 9))
    open('ready', 'w').close()
    client = server.accept()[0]
    client.sendall(client.recv(250000, socket.MSG_WAITALL))" & cat ready)sh");
  ASSERT_TRUE(rig_->machine(0).set_speed({.link = {.mbit_per_s = 4}}));
  ASSERT_TRUE(rig_->cut_power({0}));
  switch_on(0);
  const char* echo = "exec 3<>/dev/tcp/$1/9; head -c 250000 /dev/zero >&3; wc -c <&3";
  EXPECT_GE(time_of([&] { EXPECT_EQ(shell(0, echo, rig_->machine(1).host()), "250000\n"); }),
            900ms);
}

TEST_F(TrueRig, AWipedDiskIsEmpty) {
  shell(2, "echo data >file; sync file .");
  ASSERT_TRUE(rig_->cut_power({2}));
  ASSERT_TRUE(rig_->machine(2).wipe_disk());
  switch_on(2);
  EXPECT_EQ(shell(2, "ls"), "lost+found\n");
}

}  // namespace
}  // namespace perdure::lab
