#include "io/strand.h"

#include <gtest/gtest.h>
#include <sys/eventfd.h>

#include <algorithm>
#include <latch>
#include <random>

#include "io/errands.h"
#include "io/strand_loop.h"
#include "io/thread_usage.h"
#include "net/loop.h"

namespace perdure::io {
namespace {

// A job that blocks here ends only if the loop goes on without it.
class StrandTest : public ::testing::Test {
 protected:
  net::Loop loop;
  Scheduler scheduler{
      loop, LoopLock::create(loop, {[this] { loop.run(); }, [this] { loop.stop(); }}).value()};
};

TEST_F(StrandTest, TheLoopAndOtherStrandsRunWhileAJobIsBlocked) {
  std::latch unblocked(1);
  std::string order;
  Strand neighbour(scheduler, [&] {
    order += "neighbour ";
    unblocked.count_down();
  });
  Hold timer;
  Strand slow(scheduler, [&] {
    timer = loop.after(0s, [&] { neighbour.schedule(); });
    {
      const OffLoop off;
      unblocked.wait();
    }
    order += "slow";
    loop.stop();
  });

  slow.schedule();
  loop.run();

  EXPECT_EQ(order, "neighbour slow");
  EXPECT_GE(scheduler.slow_jobs(), 1);
}

TEST_F(StrandTest, OneThatIsHurriedGoesAheadOfThoseThatWait) {
  std::string order;
  Strand first(scheduler, [&] {
    order += "first";
    loop.stop();
  });
  Strand hurried(scheduler, [&] { order += "hurried "; });
  Strand idle(scheduler, [&] { order += "idle "; });
  first.schedule();
  hurried.schedule();

  idle.set_hurried(true);
  hurried.set_hurried(true);
  loop.run();

  EXPECT_EQ(order, "hurried first");
}

TEST_F(StrandTest, OneThatIsHurriedGoesAheadEachTimeUntilItNoLongerIs) {
  std::string order;
  Strand other(scheduler, [&] {
    order += "other ";
    if (order.contains("3")) loop.stop();
  });
  int jobs = 0;
  Strand hurried(scheduler, [&] {
    order += fmt::format("{} ", ++jobs);
    if (jobs == 2) hurried.set_hurried(false);
    jobs < 3 ? hurried.schedule() : other.schedule();
  });
  hurried.set_hurried(true);
  other.schedule();
  hurried.schedule();

  loop.run();

  EXPECT_EQ(order, "1 2 other 3 other ");
}

TEST_F(StrandTest, TheSchedulerSaysHowLongStrandsWait) {
  Strand strand(scheduler, [&] { loop.stop(); });
  Duration wait{};
  loop.post([&] {
    strand.schedule();
    std::this_thread::sleep_for(5ms);
    wait = scheduler.wait();
  });

  loop.run();

  EXPECT_GE(wait, 5ms);
  EXPECT_EQ(scheduler.wait(), 0ms);
  EXPECT_GE(scheduler.waits().waited, 5ms);
  EXPECT_EQ(scheduler.waits().jobs, 1);
}

class SlowJobs : public StrandTest {
 protected:
  bool is_slow_after(const std::function<void()>& work) {
    int jobs = 0;
    Strand strand(scheduler, [&] {
      off_loop(work);
      ++jobs < 3 ? strand.schedule() : loop.stop();
    });
    strand.schedule();
    while (jobs < 3 || strand.is_running()) loop.run();
    return strand.is_slow();
  }
};

TEST_F(SlowJobs, OneThatComputesIsSlow) {
  EXPECT_TRUE(is_slow_after([] {
    for (const Duration until = thread_cpu_time() + 3ms; thread_cpu_time() < until;) continue;
  }));
}

TEST_F(SlowJobs, OneThatBlocksIsSlow) {
  EXPECT_TRUE(is_slow_after([] { std::this_thread::sleep_for(10ms); }));
}

// The clock moves on while the job neither computes nor sleeps.
TEST(SlowJobsOnAFullMachine, OneThatOnlyWaitsForACoreIsNotSlow) {
  struct Stalling final : Loop {
    [[nodiscard]] Instant now() const override { return real.now() + lost; }
    [[nodiscard]] Duration wall_time() const override { return real.wall_time(); }
    std::uint64_t random() override { return real.random(); }
    void post(Task task) override { real.post(std::move(task)); }
    Hold after(Duration delay, Task task) override { return real.after(delay, std::move(task)); }
    Hold watch(int fd, Task task) override { return real.watch(fd, std::move(task)); }
    std::unique_ptr<Worker> make_worker(std::string_view, int) override { return nullptr; }

    net::Loop real;
    Duration lost{};
  } loop;
  Scheduler scheduler(
      loop, LoopLock::create(loop, {[&] { loop.real.run(); }, [&] { loop.real.stop(); }}).value());
  int jobs = 0;
  int quick_jobs = 0;
  Strand strand(scheduler, [&] {
    loop.lost += 2ms;
    quick_jobs += strand.is_slow() ? 0 : 1;
    ++jobs < 200 ? strand.schedule() : loop.real.stop();
  });

  strand.schedule();
  loop.real.run();

  // A virtual machine may charge a thread for a stall of its host.
  EXPECT_GT(quick_jobs, 100);
}

// Otherwise a job that lost its core once would count as blocked, and so be left behind again.
TEST_F(StrandTest, AWaitForTheLoopsLockIsNoSleepOfTheJobs) {
  std::latch left_behind(1);
  Hold timer;
  Strand strand(scheduler, [&] {
    timer = loop.after(0s, [&] { left_behind.count_down(); });
    const long sleeps = off_loop([&] {
      left_behind.wait();
      return count_thread_sleeps();
    });
    EXPECT_EQ(count_thread_sleeps(), sleeps);
    loop.stop();
  });

  strand.schedule();
  loop.run();

  EXPECT_GE(scheduler.slow_jobs(), 1);
}

TEST(JobThatComputes, HasTheLoopsPriorityOnlyWhileItHasTheLoop) {
  if (::geteuid() != 0) GTEST_SKIP() << "needs root";
  std::thread([] {
    const auto nice = [] { return ::getpriority(PRIO_PROCESS, 0); };
    net::Loop loop;
    ::setpriority(PRIO_PROCESS, 0, 2);
    Scheduler scheduler(
        loop, LoopLock::create(loop, {[&] { loop.run(); }, [&] { loop.stop(); }}).value());
    if (::setpriority(PRIO_PROCESS, 0, 1) != 0) GTEST_SKIP() << "may not raise a priority";
    Strand strand(scheduler, [&] {
      off_loop([&] {
        while (nice() != 2) continue;
      });
      EXPECT_EQ(nice(), 1);
      loop.stop();
    });

    strand.schedule();
    loop.run();
  }).join();
}

TEST(JobThatComputes, IsLeftBehindThoughItsLoopIsInTheRealTimeClassOnOneCore) {
  std::thread([] {
    const auto is_raised = [] {
      return (::sched_getscheduler(0) & ~SCHED_RESET_ON_FORK) == SCHED_FIFO;
    };
    const sched_param level{2};
    const sched_param no_level{};
    if (::sched_setscheduler(0, SCHED_FIFO, &level) != 0) GTEST_SKIP() << "needs `ulimit -r 2`";
    ::sched_setscheduler(0, SCHED_OTHER | SCHED_RESET_ON_FORK, &no_level);
    cpu_set_t one_core{};
    CPU_SET(::sched_getcpu(), &one_core);
    ::sched_setaffinity(0, sizeof one_core, &one_core);
    net::Loop loop;
    const auto lock = LoopLock::create(loop, {[&] { loop.run(); }, [&] { loop.stop(); }}).value();
    lock->allow_real_time([] { return true; });
    Scheduler scheduler(loop, lock);
    Strand strand(scheduler, [&] {
      off_loop([&] {
        while (is_raised()) continue;
      });
      loop.stop();
    });
    // To the loop, a sleep inside a callback is time that it has lost.
    Timer waiting(loop, [&] {
      if (is_raised()) return strand.schedule();
      std::this_thread::sleep_for(1ms);
      waiting.set_after(1ms);
    });

    waiting.set_after(0s);
    loop.run();

    EXPECT_FALSE(is_raised());
  }).join();
}

TEST_F(StrandTest, ManyJobsCanBeBlockedAtOnce) {
  constexpr int count = 12;
  std::latch all_blocked(count);
  int ended = 0;
  std::list<Strand> strands;
  for (int i = 0; i < count; ++i) {
    strands.emplace_back(scheduler, [&] {
      {
        const OffLoop off;
        all_blocked.arrive_and_wait();
      }
      if (++ended == count) loop.stop();
    });
    strands.back().schedule();
  }

  loop.run();

  EXPECT_EQ(ended, count);
}

TEST_F(StrandTest, ClosingAStrandCancelsItsJobAndWaitsForIt) {
  bool has_ended = false;
  std::optional<Strand> strand;
  strand.emplace(scheduler, [&] {
    loop.post([&] {
      strand.reset();
      EXPECT_TRUE(has_ended);
      loop.stop();
    });
    const OffLoop off;
    while (!is_job_cancelled()) std::this_thread::sleep_for(100us);
    const OnLoop on;
    has_ended = true;
  });

  strand->schedule();
  loop.run();

  EXPECT_FALSE(strand);
}

TEST_F(StrandTest, ClosingAStrandDoesNotWaitForItsErrand) {
  std::latch disk_is_back(1);
  std::atomic<bool> has_read = false;
  std::optional<Strand> strand;
  strand.emplace(scheduler, [&] {
    EXPECT_EQ(off_loop([] { return run_errand([] { return Result<int>(7); }); }), 7);
    loop.post([&] {
      strand.reset();
      loop.stop();
    });
    const OffLoop off;
    const Result<> read = run_errand([&]() -> Result<> {
      disk_is_back.wait();
      has_read = true;
      return {};
    });
    EXPECT_EQ(read.error().code, ECANCELED);
  });

  strand->schedule();
  loop.run();

  EXPECT_FALSE(strand);
  disk_is_back.count_down();
  await_errands();
  EXPECT_TRUE(has_read);
}

TEST_F(StrandTest, ADestructorMayBlock) {
  std::latch unblocked(1);
  scheduler.dispose([last_words = Hold([&] {
                       {
                         const OnLoop on;
                         loop.post([&] { unblocked.count_down(); });
                       }
                       unblocked.wait();
                       const OnLoop on;
                       loop.stop();
                     })] {});

  loop.run();

  EXPECT_TRUE(unblocked.try_wait());
}

TEST_F(StrandTest, ItsCallbacksWaitForItsJobToEnd) {
  const Fd bell(::eventfd(1, EFD_CLOEXEC));
  std::latch unblocked(1);
  std::string order;
  std::optional<StrandLoop> own_loop;
  Hold watch;
  Hold timer;
  Strand strand(scheduler, [&] {
    own_loop->run_due();
    if (!order.empty()) return;
    timer = loop.after(1ms, [&] { unblocked.count_down(); });
    const OffLoop off;
    watch = own_loop->watch(bell.get(), [&] {
      order += "watch";
      watch = {};
      const OnLoop on;
      loop.stop();
    });
    own_loop->post([&] { order += "post "; });
    unblocked.wait();
    order += "job ";
  });
  own_loop.emplace(loop, strand);

  strand.schedule();
  loop.run();

  EXPECT_EQ(order, "job post watch");
}

// Under ThreadSanitizer, this also shows that each holder of the lock sees what the last one did.
TEST_F(StrandTest, OnlyOneThreadHasTheLoopWhileStrandsOfAllSpeedsComeAndGo) {
  std::mt19937 chance(1);
  int holders = 0;
  int jobs = 0;
  const auto use_loop = [&] {
    const OnLoop on;
    EXPECT_EQ(++holders, 1);
    for (const Instant until = loop.now() + 5us; loop.now() < until;) continue;
    EXPECT_EQ(--holders, 0);
  };
  std::array<std::optional<Strand>, 40> strands;
  const auto start = [&](std::optional<Strand>& strand) {
    strand.emplace(scheduler, [&] {
      strand->schedule();
      if (++jobs == 1000) loop.stop();
      const Duration nap = chance() % 30 == 0 ? 6ms : 0ms;
      const OffLoop off;
      use_loop();
      std::this_thread::sleep_for(nap);
      use_loop();
    });
    strand->schedule();
  };
  std::ranges::for_each(strands, start);
  Timer replacing(loop, [&] {
    use_loop();
    start(strands.at(chance() % strands.size()));
    replacing.set_after(2ms);
  });
  replacing.set_after(0s);

  loop.run();

  EXPECT_GE(jobs, 1000);
}

}  // namespace
}  // namespace perdure::io
