// What a part says when it hangs or dies. Each case is a process of its own.

#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/wait.h>

#include <csignal>
#include <latch>
#include <semaphore>

#include "base/file.h"
#include "base/invariant.h"
#include "site/diagnosis/last_words.h"
#include "site/diagnosis/watchdog.h"

namespace perdure::site {
namespace {

using ::testing::AllOf;
using ::testing::ExitedWithCode;
using ::testing::HasSubstr;
using ::testing::KilledBySignal;
using ::testing::Not;

class Diagnosis : public ::testing::Test {
 protected:
  Diagnosis() {
    const rlimit no_cores{};
    ::setrlimit(RLIMIT_CORE, &no_cores);
  }
};

/// Runs `job` as one turn of a watched loop, and then exits with 0.
[[noreturn]] void watch(Watchdog::Options options, const std::function<void()>& job) {
  net::Loop loop;
  const Watchdog watchdog(loop, options);
  loop.post([&] {
    job();
    ::_exit(0);
  });
  loop.run();
  ::_exit(1);
}

constexpr Watchdog::Options quick{.look_every = 5ms,
                                  .looks_to_log = 2,
                                  .looks_to_log_outside_loop = 2,
                                  .looks_to_abort = 4,
                                  .is_supervised = true};

/// A death test's standard error is a file.
void await_logged(std::string_view text) {
  while (!read_file("/proc/self/fd/2").value_or("").contains(text))
    std::this_thread::sleep_for(5ms);
}

/// For many more looks than would end a part that counted as hung.
void outlast_the_watchdog() { std::this_thread::sleep_for(20 * 4 * quick.look_every); }

[[gnu::noinline]] void deadlock() {
  std::binary_semaphore never(0);
  never.acquire();
  ::_exit(2);
}

[[gnu::noinline]] void stand_by(std::latch& begun) {
  begun.count_down();
  for (;;) ::pause();
}

TEST_F(Diagnosis, ASupervisedPartThatHangsLogsEveryStackAndAborts) {
  const auto hang = [] {
    std::latch begun(1);
    std::thread(stand_by, std::ref(begun)).detach();
    begun.wait();
    watch(quick, deadlock);
  };
  EXPECT_EXIT(hang(), KilledBySignal(SIGABRT),
              AllOf(HasSubstr("aborts for systemd"), HasSubstr("deadlock"), HasSubstr("Loop::run"),
                    HasSubstr("stand_by")));
}

constexpr const char* first_run = "DIAGNOSIS_FIRST_RUN";

[[gnu::constructor]] void end_a_second_run() {
  if (const char* first = std::getenv(first_run))
    ::_exit(first == std::to_string(::getpid()) ? 7 : 1);
}

TEST_F(Diagnosis, WithNoSupervisorItStartsOverAsTheSameProcess) {
  Watchdog::Options options = quick;
  options.is_supervised = false;
  const auto hang = [&] {
    ::setenv(first_run, std::to_string(::getpid()).c_str(), 1);
    watch(options, deadlock);
  };
  EXPECT_EXIT(hang(), ExitedWithCode(7), AllOf(HasSubstr("starts over"), HasSubstr("deadlock")));
}

TEST_F(Diagnosis, APartThatIsToldToStopDoesNotWaitForEver) {
  const auto stop = [] {
    net::Loop loop;
    const Watchdog watchdog(loop, quick);
    Watchdog::limit_stop(3, 5);
    const Hold unread = loop.on_signal(SIGTERM, [] {});
    outlast_the_watchdog();
    std::fputs("it has waited\n", stderr);
    std::ignore = std::raise(SIGTERM);
    deadlock();
  };
  EXPECT_EXIT(stop(), ExitedWithCode(5),
              AllOf(HasSubstr("it has waited"), HasSubstr("was told to stop")));
}

TEST_F(Diagnosis, ALongStartDoesNotEndIt) {
  const auto start_slowly = [] {
    net::Loop loop;
    const Watchdog watchdog(loop, quick);
    await_logged("has been starting");
    outlast_the_watchdog();
    ::_exit(0);
  };
  EXPECT_EXIT(start_slowly(), ExitedWithCode(0), Not(HasSubstr("aborts")));
}

TEST_F(Diagnosis, NorDoesAHangWhileSomeThreadWaitsForAFile) {
  const auto wait_for_file = [] {
    // Opening it waits in the file system, as on a stalled disk.
    const Path fifo = Path(::testing::TempDir()) / fmt::format("stalled-{}", ::getpid());
    INVARIANT(::mkfifo(fifo.c_str(), 0600) == 0);
    std::atomic<pid_t> waiter = 0;
    std::thread([&] {
      waiter = ::gettid();
      ::open(fifo.c_str(), O_RDONLY);
    }).detach();
    while (!read_file(fmt::format("/proc/self/task/{}/syscall", waiter.load()))
                .value_or("")
                .starts_with("257 ")) {
      std::this_thread::yield();
    }
    std::filesystem::remove(fifo);
    watch(quick, [] {
      await_logged("is held in state");
      outlast_the_watchdog();
    });
  };
  EXPECT_EXIT(wait_for_file(), ExitedWithCode(0), Not(HasSubstr("aborts")));
}

TEST_F(Diagnosis, AFreezeCountsAsOneLookHoweverLongItIs) {
  const auto freeze = [] {
    const pid_t part = ::fork();
    if (part == 0) {
      watch({.look_every = 1s, .looks_to_log = 5, .looks_to_abort = 5, .is_supervised = true}, [] {
        std::ignore = std::raise(SIGSTOP);
        std::this_thread::sleep_for(100ms);
      });
    }
    int status = 0;
    ::waitpid(part, &status, WUNTRACED);
    std::this_thread::sleep_for(6s);
    ::kill(part, SIGCONT);
    ::waitpid(part, &status, 0);
    ::_exit(status == 0 ? 0 : 1);
  };
  EXPECT_EXIT(freeze(), ExitedWithCode(0), Not(HasSubstr("hung")));
}

// A sanitizer reports these faults itself.
#if !defined(__SANITIZE_ADDRESS__) && !defined(__SANITIZE_THREAD__)
// NOLINTNEXTLINE(misc-no-recursion)
[[gnu::noinline]] int overflow(const volatile int* depth) {
  const volatile int deeper = *depth + 1;
  return deeper < 0 ? 0 : overflow(&deeper) + deeper;
}

TEST_F(Diagnosis, AWorkerThatOverflowsItsStackSaysWhere) {
  const auto crash = [] {
    log_how_it_ends();
    net::Loop loop;
    const auto worker = loop.make_worker("deep", 1);
    worker->run(
        [] {
          const int top = 0;
          std::exit(overflow(&top));
        },
        [] {});
    loop.run();
  };
  EXPECT_EXIT(crash(), KilledBySignal(SIGSEGV),
              AllOf(HasSubstr("has crashed, with signal 11"), HasSubstr("overflow")));
}

TEST_F(Diagnosis, RunningOutOfMemoryIsNamed) {
  const auto crash = []() noexcept {
    log_how_it_ends();
    std::exit(std::string(1UZ << 60, 'x').back());
  };
  EXPECT_EXIT(crash(), KilledBySignal(SIGABRT),
              AllOf(HasSubstr("bad_alloc"), HasSubstr("has crashed")));
}
#endif

TEST_F(Diagnosis, AnAbortWithNoDescriptorsLeftSaysSoAndGivesItsAddresses) {
  const auto crash = [] {
    log_how_it_ends();
    const rlimit few{.rlim_cur = 3, .rlim_max = 3};
    ::setrlimit(RLIMIT_NOFILE, &few);
    INVARIANT(::dup(STDERR_FILENO) >= 0);
  };
  EXPECT_EXIT(crash(), KilledBySignal(SIGABRT),
              AllOf(HasSubstr("limit on open files"), HasSubstr("    at ")));
}

TEST_F(Diagnosis, ASignalIsStillLoggedOnceALoopHasStoppedWatchingIt) {
  const auto end = [] {
    std::ignore = std::signal(SIGTERM, SIG_DFL);
    log_how_it_ends();
    net::Loop loop;
    std::ignore = loop.on_signal(SIGTERM, [] {});
    std::ignore = std::raise(SIGTERM);
  };
  EXPECT_EXIT(end(), KilledBySignal(SIGTERM), HasSubstr("is ended by signal 15"));
}

}  // namespace
}  // namespace perdure::site
