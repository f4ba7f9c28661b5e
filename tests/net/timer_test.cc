#include "io/timer.h"

#include <gmock/gmock.h>
#include <sys/eventfd.h>

#include <deque>
#include <optional>
#include <random>
#include <thread>

#include "base/fd.h"
#include "net/loop.h"
#include "net/poller.h"

namespace perdure::net {
namespace {

using ::testing::ElementsAre;

TEST(Timers, AfterAnySettingAndCancellingThoseStillSetFireOnceInOrder) {
  Loop loop;
  std::mt19937 chance(1);
  std::deque<io::Timer> timers;
  std::vector<Instant> fired;
  for (std::size_t index = 0; index < 500; ++index) {
    timers.emplace_back(loop, [&, index] { fired.push_back(timers[index].due()); });
  }
  for (int step = 0; step < 5000; ++step) {
    io::Timer& timer = timers[chance() % timers.size()];
    chance() % 3 == 0 ? timer.cancel() : timer.set(Instant(Duration(chance() % 1000)));
  }
  std::vector<Instant> expected;
  for (const io::Timer& timer : timers) {
    if (timer.is_set()) expected.push_back(timer.due());
  }
  std::ranges::sort(expected);

  loop.post([&] { loop.stop(); });
  loop.run();

  EXPECT_EQ(fired, expected);
}

TEST(Timers, OneWithSlackSharesTheWakeUpOfALaterOne) {
  Loop loop;
  std::vector<Instant> turns;
  io::Timer patient(loop, [&] { turns.push_back(loop.turn_time()); });
  io::Timer exact(loop, [&] {
    turns.push_back(loop.turn_time());
    loop.stop();
  });
  patient.set_after(1ms, 1h);
  exact.set_after(20ms);

  loop.run();

  ASSERT_EQ(turns.size(), 2);
  EXPECT_EQ(turns[0], turns[1]);
  EXPECT_GE(turns[0], exact.due());
}

TEST(Timers, OneWithoutSlackIsNotHeldUpByACrowdWithIt) {
  for (const int crowd : {1, 31, 32, 33, 1000}) {
    Loop loop;
    std::deque<io::Timer> patient;
    for (int count = 0; count < crowd; ++count)
      patient.emplace_back(loop, [] {}).set_after(1ms, 1h);
    io::Timer exact(loop, [&] { loop.stop(); });
    exact.set_after(3ms);

    loop.run();

    EXPECT_FALSE(patient.front().is_set());
  }
}

TEST(Deferred, ItRunsOnceInOrderWithPostedTasksAndBeforeLinksSend) {
  Loop loop;
  std::vector<std::string> ran;
  io::Deferred last(loop, [&] {
    ran.emplace_back("last");
    loop.stop();
  });
  io::Deferred hook(loop, [&] { ran.emplace_back("hook"); });
  io::Deferred cancelled(loop, [] { ADD_FAILURE(); });
  std::optional<io::Deferred> destroyed(std::in_place, loop, [] { ADD_FAILURE(); });
  loop.schedule_last(*destroyed);
  loop.schedule_last(last);
  cancelled.schedule();
  loop.post([&] { ran.emplace_back("before"); });
  hook.schedule();
  loop.post([&] { ran.emplace_back("after"); });
  hook.schedule();
  cancelled.cancel();
  destroyed.reset();

  loop.run();

  EXPECT_THAT(ran, ElementsAre("before", "hook", "after", "last"));
}

TEST(Deferred, WhatKeepsSchedulingItselfStarvesNoEvent) {
  Loop loop;
  const Fd bell(::eventfd(0, 0));
  int rounds = 0;
  io::Deferred hook(loop, [&] {
    if (++rounds == 1000) ::eventfd_write(bell.get(), 1);
    hook.schedule();
  });
  io::Deferred last(loop, [&] { loop.schedule_last(last); });
  io::Timer overdue(loop, [&] { overdue.set({}); });
  const Hold watch = loop.watch_eventfd(bell.get(), [&] { loop.stop(); });
  hook.schedule();
  loop.schedule_last(last);
  overdue.set({});

  loop.run();

  EXPECT_GE(rounds, 1000);
}

/// A link that is urgent, as the loop sees it.
struct UrgentSource {
  UrgentSource(Loop& loop, std::function<void()> on_ready)
      : watch(loop.poller(), [this, on_ready = std::move(on_ready)] {
          eventfd_t count = 0;
          if (::eventfd_read(bell.get(), &count) == 0) on_ready();
        }) {
    EXPECT_TRUE(watch.start(bell.get(), EPOLLIN));
    watch.mark_as_urgent();
  }
  void ring() const { ::eventfd_write(bell.get(), 1); }

  Fd bell{::eventfd(0, EFD_NONBLOCK)};
  Watch watch;
};

TEST(Pauses, UrgentWorkIsAnsweredBetweenOrdinaryEventsAndOrdinaryTimersWaitForThemAll) {
  Loop loop;
  std::vector<std::string> ran;
  io::Deferred sending(loop, [&] { ran.emplace_back("send"); });
  io::Deferred step(loop, [&] { loop.schedule_last(sending); });
  const UrgentSource source(loop, [&] { step.schedule(); });
  io::Timer urgent(loop, [&] { ran.emplace_back("urgent timer"); }, io::Rank::urgent);
  io::Timer ordinary(loop, [&] { loop.stop(); });
  const auto on_event = [&] {
    ran.emplace_back("event");
    if (ran.size() > 1) return;
    source.ring();
    urgent.set_after({});
    std::this_thread::sleep_for(3ms);
  };
  const Fd first(::eventfd(1, 0));
  const Fd second(::eventfd(1, 0));
  const Hold watching_first = loop.watch(first.get(), on_event);
  const Hold watching_second = loop.watch(second.get(), on_event);
  ordinary.set({});

  loop.run();

  EXPECT_THAT(ran, ElementsAre("event", "urgent timer", "send", "event"));
}

TEST(Background, ItFollowsTheSendsAndIsPausedForUrgentWork) {
  Loop loop;
  std::vector<std::string> ran;
  const UrgentSource source(loop, [&] { ran.emplace_back("urgent"); });
  io::Deferred sending(loop, [&] { ran.emplace_back("send"); });
  io::Deferred first(loop, [&] {
    ran.emplace_back("first");
    source.ring();
    std::this_thread::sleep_for(3ms);
  });
  io::Deferred cancelled(loop, [] { ADD_FAILURE(); });
  io::Deferred second(loop, [&] {
    ran.emplace_back("second");
    loop.stop();
  });
  first.schedule_in_background();
  cancelled.schedule_in_background();
  second.schedule_in_background();
  cancelled.cancel();
  loop.schedule_last(sending);

  loop.run();

  EXPECT_THAT(ran, ElementsAre("send", "first", "urgent", "second"));
}

TEST(Background, ItGetsAsMuchOfATurnAsTheEventsTookAndStarvesNone) {
  Loop loop;
  io::Deferred work(loop, [&] { work.schedule_in_background(); });
  std::optional<Instant> slept_until;
  const Fd ready(::eventfd(1, 0));
  const Hold watching = loop.watch(ready.get(), [&] {
    if (slept_until) return loop.stop();
    std::this_thread::sleep_for(10ms);
    slept_until = loop.now();
  });
  work.schedule_in_background();

  loop.run();

  EXPECT_GE(loop.now() - slept_until.value(), 10ms);
  EXPECT_GE(loop.turns().busy, 20ms);
  EXPECT_GE(loop.turns().squares, 0.02 * 0.02);
}

}  // namespace
}  // namespace perdure::net
