#include <poll.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>

#include "kit/freeze_watch.h"
#include "servers/ledger/ledger.h"
#include "tests/kit/support/world.h"

namespace perdure::testing {
namespace {

void expect_to_see(Duration least, Duration stop) {
  const pid_t child = ::fork();
  if (child == 0) {
    kit::FreezeWatch watch;
    ::raise(SIGSTOP);
    ::_exit(watch.total() >= least ? 0 : 1);
  }
  int status = 0;
  ASSERT_EQ(::waitpid(child, &status, WUNTRACED), child);
  std::this_thread::sleep_for(stop);
  ::kill(child, SIGCONT);
  ASSERT_EQ(::waitpid(child, &status, 0), child);
  EXPECT_EQ(status, 0);
}

TEST(FreezeWatch, SeesAStopOfItsProcess) { expect_to_see(1s, 1300ms); }

TEST(FreezeWatch, SeesAStopOfUnderASecond) { expect_to_see(400ms, 500ms); }

TEST(FreezeWatch, TakesNoWaitForACoreForAFreeze) {
  EXPECT_EQ((kit::WatchGap{3s, 2900ms}).time_frozen(), 0s);
  EXPECT_EQ((kit::WatchGap{3s, 2900ms, true}).time_frozen(), 0s);
  EXPECT_EQ((kit::WatchGap{3s, 950ms}).time_frozen(), 2s);
}

TEST(FreezeWatch, TakesNoWaitForAStarvedThreadForAFreeze) {
  // The handler stands for the loss of a core, wherever the thread then is.
  const auto former = std::signal(SIGUSR2, [](int) { ::poll(nullptr, 0, 300); });
  kit::FreezeWatch watch;
  int freezes = 0;
  for (int round = 0; round < 16; ++round) {
    const Duration before = watch.total();
    std::jthread asker([&](const std::stop_token& stop) {
      while (!stop.stop_requested()) std::ignore = watch.total();
    });
    std::this_thread::sleep_for(10ms);
    ::pthread_kill(asker.native_handle(), SIGUSR2);
    std::this_thread::sleep_for(10ms);
    asker = {};
    freezes += watch.total() > before ? 1 : 0;
  }
  std::ignore = std::signal(SIGUSR2, former);

  // The machine itself may pause.
  EXPECT_LE(freezes, 2);
}

TEST(FreezeWatch, CountsAWaitForACoreOnlyWithAClockThatHasSeenIt) {
  for (const int preempted_reading : {1, 2}) {
    int readings = 0;
    auto resumed_at = std::chrono::steady_clock::time_point::max();

    const auto [now, waited] = kit::read_clock_with([&]() -> Duration {
      if (++readings == preempted_reading) {
        std::this_thread::sleep_for(1ms);
        resumed_at = std::chrono::steady_clock::now();
      }
      return readings < preempted_reading ? 0ms : 1ms;
    });

    EXPECT_EQ(waited == 1ms, now >= resumed_at);
  }
}

using FrozenServer = WorldTest;

TEST_F(FrozenServer, CountsNoneOfTheFreezeTowardsALeasesTerm) {
  const ScratchFolder folder;
  const auto port = world.network().listen({"host", 0}).value();
  Instant froze = Instant::max();
  const auto time_frozen = [&] {
    const Instant now = world.loop().now();
    return std::min<Duration>(now - std::min(now, froze), 30s);
  };
  const auto server = kit::serve(world.loop(), *port, servers::open_ledger(folder.path()).value(),
                                 {.name = "ledger-0",
                                  .time_frozen = time_frozen,
                                  .register_server = world.names.registrar(),
                                  .on_fatal = [](const Error& error) { FAIL() << error.message; }})
                          .value();
  const auto acquire = make_operation(PERDURE_OP_LEASE_ACQUIRE, {Duration(10s).count()}, {"lock"});
  Life rival{node};
  Handle holders = life.attach("ledger-0");
  Handle rivals = rival.attach("ledger-0");
  ASSERT_THAT(life.call(holders, acquire), Succeeds());

  froze = world.loop().now();
  world.run_for(39s);
  EXPECT_THAT(rival.call(rivals, acquire), FailsWith(EAGAIN));
  world.run_for(2s);
  EXPECT_THAT(rival.call(rivals, acquire), Succeeds());
}

}  // namespace
}  // namespace perdure::testing
