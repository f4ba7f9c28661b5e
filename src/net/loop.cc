#include "net/loop.h"

#include <atomic>
#include <cstring>
#include <ctime>

#include "base/invariant.h"
#include "base/random.h"
#include "net/inbox.h"
#include "net/signals.h"
#include "net/thread_pool.h"
#include "net/timer_heap.h"

namespace perdure::net {
namespace {

/// Until a turn is this old, what its tasks post runs in it too. Later, that waits for the events.
constexpr Duration follow_up_time_max = 500us;

/// One of the two, or neither once it has been cancelled.
struct Pending {
  io::Deferred* deferred = nullptr;
  Task posted;
};

/// A watch's task is shared with its own run, so that it may drop its Hold and carry on.
struct SharedWatch : std::enable_shared_from_this<SharedWatch> {
  SharedWatch(Loop& loop, Task to_run)
      : watch(loop.poller(), [this] { shared_from_this()->task(); }),
        task(std::move(to_run)),
        again(loop, [this] {
          again.set_after({});
          shared_from_this()->task();
        }) {}

  Watch watch;
  Task task;
  /// Stands in for `watch` on a plain file, which is always ready.
  io::Timer again;
};

}  // namespace

struct Loop::State {
  std::atomic<bool> is_running = false;
  bool is_stopped = false;
  Instant turn_time;
  TimerHeap timers;
  Queue<Pending> tasks;
  /// What runs last in a turn. Null where it has been cancelled.
  Queue<io::Deferred*> flushes;
  Poller poller;
  Inbox inbox{poller};
  /// Drawn from the kernel in bulk, and used from the end.
  std::string entropy;
};

Loop::Loop() : state_(std::make_unique<State>()) {}

// A task that never ran may own timers, links and workers, which need the loop whole.
Loop::~Loop() {
  while (!state_->tasks.empty()) std::ignore = state_->tasks.pop();
}

void Loop::run() {
  State& state = *state_;
  const bool was_running = state.is_running.exchange(true);
  state.turn_time = now();
  while (!state.is_stopped) {
    // Otherwise `stop` cut the last turn short.
    if (!state.poller.has_events()) wait();
    take_turn();
  }
  state.is_stopped = false;
  state.is_running = was_running;
}

void Loop::stop() { state_->is_stopped = true; }

bool Loop::is_running() const { return state_->is_running; }

void Loop::wait() {
  State& state = *state_;
  const bool is_idle = state.tasks.empty() && state.flushes.empty() && state.inbox.may_sleep();
  const auto limit = [&]() -> std::optional<Duration> {
    if (!is_idle) return Duration{};
    if (state.timers.size() == 0) return std::nullopt;
    const Instant time = now();
    return std::max(state.timers.wake_time(), time) - time;
  };
  while (!state.poller.wait(limit())) {
  }
  state.inbox.collect();
  state.turn_time = now();
}

void Loop::take_turn() {
  State& state = *state_;
  const bool& is_stopped = state.is_stopped;
  while (!is_stopped && state.poller.has_events()) state.poller.handle_next();
  while (!is_stopped && state.inbox.has_letters()) state.inbox.run_next();

  // Each stage is counted first, so that what sets itself again cannot keep the turn from ending.
  for (auto left = state.timers.size(); left > 0 && !is_stopped; --left) {
    io::Timer* timer = state.timers.take_due(state.turn_time);
    if (timer == nullptr) break;
    timer->fire();
  }
  do {
    for (auto left = state.tasks.size(); left > 0 && !is_stopped && !state.tasks.empty(); --left) {
      Pending next = state.tasks.pop();
      if (next.deferred != nullptr) next.deferred->fire();
      if (next.posted) next.posted();
    }
  } while (!is_stopped && !state.tasks.empty() && now() - state.turn_time < follow_up_time_max);
  for (auto left = state.flushes.size(); left > 0 && !is_stopped && !state.flushes.empty();
       --left) {
    if (io::Deferred* flush = state.flushes.pop()) flush->fire();
  }
}

Poller& Loop::poller() { return state_->poller; }

Inbox& Loop::inbox() { return state_->inbox; }

// The same as steady_clock's, without the cold code of one more library on the way.
Instant Loop::now() const {
  timespec time{};
  ::clock_gettime(CLOCK_MONOTONIC, &time);
  return Instant(time.tv_sec * 1s + time.tv_nsec * 1ns);
}

Instant Loop::turn_time() const { return state_->is_running ? state_->turn_time : now(); }

Duration Loop::wall_time() const { return std::chrono::system_clock::now().time_since_epoch(); }

std::uint64_t Loop::random() {
  std::string& entropy = state_->entropy;
  std::uint64_t number = 0;
  if (entropy.empty()) entropy = random_bytes(32 * sizeof number);
  std::memcpy(&number, &entropy[entropy.size() - sizeof number], sizeof number);
  entropy.resize(entropy.size() - sizeof number);
  return number;
}

void Loop::post(Task task) { state_->tasks.push({.posted = std::move(task)}); }

void Loop::arm(io::Deferred& deferred) {
  deferred.place_ = state_->tasks.push({.deferred = &deferred});
}

void Loop::schedule_last(io::Deferred& deferred) {
  if (std::exchange(deferred.is_scheduled_, true)) return;
  deferred.place_ = state_->flushes.push(&deferred);
}

void Loop::disarm(io::Deferred& deferred) {
  Pending* pending = state_->tasks.find(deferred.place_);
  io::Deferred** slot = pending != nullptr && pending->deferred == &deferred
                            ? &pending->deferred
                            : state_->flushes.find(deferred.place_);
  INVARIANT(slot != nullptr && *slot == &deferred);
  *slot = nullptr;
}

void Loop::arm(io::Timer& timer) { state_->timers.place(timer); }

void Loop::disarm(io::Timer& timer) { state_->timers.remove(timer); }

Hold Loop::after(Duration delay, Task task) {
  struct Once {
    Once(Loop& loop, Task to_run)
        : task(std::move(to_run)), timer(loop, [this] { std::exchange(task, nullptr)(); }) {}

    Task task;
    io::Timer timer;
  };
  auto once = std::make_unique<Once>(*this, std::move(task));
  const Instant time = now();
  once->timer.set(time + std::clamp(delay, Duration{}, Instant::max() - time));
  return Hold([once = std::move(once)] {});
}

Hold Loop::watch(int fd, Task task) { return watch_for(fd, EPOLLIN, std::move(task)); }

Hold Loop::watch_eventfd(int fd, Task task) {
  return watch_for(fd, EPOLLIN | EPOLLET, std::move(task));
}

Hold Loop::watch_for(int fd, std::uint32_t events, Task task) {
  auto shared = std::make_shared<SharedWatch>(*this, std::move(task));
  if (const Result<> started = shared->watch.start(fd, events); !started) {
    INVARIANT(started.error().code == EPERM);
    shared->again.set_after({});
  }
  return Hold([shared = std::move(shared)] {
    shared->watch.stop();
    shared->again.cancel();
  });
}

Hold Loop::on_signal(int signal, Task task) { return watch_signal(*this, signal, std::move(task)); }

std::unique_ptr<io::Worker> Loop::make_worker(std::string_view name, int threads) {
  return std::make_unique<ThreadPool>(state_->inbox, name, threads);
}

}  // namespace perdure::net
