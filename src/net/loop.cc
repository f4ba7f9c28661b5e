#include "net/loop.h"

#include <atomic>
#include <cstring>
#include <ctime>

#include "base/invariant.h"
#include "base/random.h"
#include "io/real_time.h"
#include "net/inbox.h"
#include "net/signals.h"
#include "net/thread_pool.h"
#include "net/timer_heap.h"

namespace perdure::net {
namespace {

/// For so long, what tasks post runs straight after them. Later, that waits for other work.
constexpr Duration follow_up_time_max = 500us;
/// But this many rounds follow even if the thread loses its core, so that a log's write is
/// submitted with the step that made it.
constexpr int task_rounds_min = 2;
constexpr Duration pause_every = 400us;
constexpr Duration pause_gap_max = 2ms;
constexpr Duration nap_min = 100us;
/// Of one turn. Heartbeats leave from ordinary timers.
constexpr Duration background_time_max = 25ms;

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
  [[nodiscard]] Instant wake_time() const {
    const auto of = [](const TimerHeap& heap) {
      return heap.size() == 0 ? Instant::max() : heap.wake_time();
    };
    return std::min(of(timers), of(urgent_timers));
  }
  [[nodiscard]] io::Timer* take_due_timer() {
    io::Timer* urgent = urgent_timers.take_due(polled_at);
    return urgent != nullptr ? urgent : timers.take_due(polled_at);
  }
  [[nodiscard]] TimerHeap& timers_of(io::Rank rank) {
    return rank == io::Rank::urgent ? urgent_timers : timers;
  }
  void count_turn(Instant ended) {
    const Duration length = ended - busy_since;
    const double seconds = std::chrono::duration<double>(length).count();
    turns.busy += length;
    turns.squares += seconds * seconds;
  }

  std::atomic<bool> is_running = false;
  bool is_stopped = false;
  Instant turn_time;
  /// When it last looked for all events. No ordinary timer runs that was due later.
  Instant polled_at;
  Instant pause_at;
  Instant busy_since;
  Turns turns;
  TimerHeap timers;
  TimerHeap urgent_timers;
  Queue<Pending> tasks;
  /// What follows the tasks. In these two, one that has been cancelled is null.
  Queue<io::Deferred*> flushes;
  Queue<io::Deferred*> background;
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
  if (!was_running) state.busy_since = state.turn_time;
  while (!state.is_stopped) {
    // Otherwise `stop`, or a job that has lost the loop, cut the last turn short.
    if (!state.poller.has_events()) wait();
    take_turn();
  }
  if (io::real_time != nullptr) io::real_time->end_spell();
  state.is_stopped = false;
  state.is_running = was_running;
}

void Loop::stop() { state_->is_stopped = true; }

bool Loop::is_running() const { return state_->is_running; }

void Loop::wait() {
  State& state = *state_;
  const bool is_idle = state.tasks.empty() && state.flushes.empty() && state.background.empty() &&
                       state.inbox.may_sleep();
  const Instant ended = now();
  state.count_turn(ended);
  if (io::real_time != nullptr) io::real_time->on_busy_until(ended);
  const Instant wake_time = is_idle ? std::max(state.wake_time(), ended) : ended;
  const auto limit_from = [&](Instant time) -> std::optional<Duration> {
    if (wake_time == Instant::max()) return std::nullopt;
    return std::max(wake_time, time) - time;
  };
  Instant time = ended;
  if (io::real_time != nullptr) {
    const Duration nap = std::min(state.turn_time + io::real_time->nap(), wake_time) - ended;
    if (nap >= nap_min) {
      Poller::nap(nap);
      time = now();
    }
  }
  while (!state.poller.wait(limit_from(time))) time = now();
  state.inbox.collect();
  state.polled_at = state.turn_time = now();
  state.busy_since = std::min(state.turn_time, wake_time);
  if (io::real_time != nullptr) io::real_time->on_asleep_until(state.busy_since);
  state.pause_at = state.turn_time + pause_every;
}

// A thread may sleep inside a task while others take turns (io/loop_lock.h). So each stage goes by
// the State, and keeps nothing but its own limits.
void Loop::take_turn() {
  handle_events();
  run_tasks_and_send();
  run_background();
}

void Loop::handle_events() {
  State& state = *state_;
  // They are counted first, so that what sets itself again cannot keep the turn from ending.
  std::optional<std::size_t> timers_left;
  while (!state.is_stopped) {
    if (state.poller.has_events()) {
      state.poller.handle_next();
    } else if (state.inbox.has_letters()) {
      state.inbox.run_next();
    } else {
      if (!timers_left) timers_left = state.timers.size() + state.urgent_timers.size();
      io::Timer* timer = (*timers_left)-- > 0 ? state.take_due_timer() : nullptr;
      if (timer == nullptr) return;
      timer->fire();
    }
    const bool may_pause = state.poller.expects_urgent() || io::real_time != nullptr;
    if (may_pause && !state.poller.has_urgent()) pause_if_due();
  }
}

void Loop::run_background() {
  State& state = *state_;
  if (state.background.empty()) return;
  const Instant began = now();
  const Instant until = began + std::min(began - state.turn_time, background_time_max);
  state.pause_at = began + pause_every;
  // Each has one go, however short the turn.
  auto owed = static_cast<std::ptrdiff_t>(state.background.size());
  while (!state.is_stopped && !state.background.empty()) {
    if (io::Deferred* work = state.background.pop()) work->fire();
    if (--owed <= 0 && now() >= until) break;
    if (!state.background.empty()) pause_if_due();
  }
  run_tasks_and_send();
}

void Loop::pause_if_due() {
  State& state = *state_;
  const Instant began = now();
  if (began < state.pause_at || state.is_stopped) return;
  if (io::real_time != nullptr) io::real_time->on_busy_until(began);
  if (state.poller.expects_urgent()) state.poller.look_for_urgent();
  while (!state.is_stopped && state.poller.has_urgent()) state.poller.handle_next();
  state.inbox.collect();
  while (!state.is_stopped && state.inbox.has_letters()) state.inbox.run_next();
  for (auto left = state.urgent_timers.size(); left > 0 && !state.is_stopped; --left) {
    io::Timer* timer = state.urgent_timers.take_due(began);
    if (timer == nullptr) break;
    timer->fire();
  }
  run_tasks_and_send();
  // Pauses leave the other work about as much time as they take.
  const Instant ended = now();
  state.pause_at = ended + std::clamp(ended - began, pause_every, pause_gap_max);
}

void Loop::run_tasks_and_send() {
  State& state = *state_;
  const bool& is_stopped = state.is_stopped;
  const Instant until = state.tasks.empty() ? Instant{} : now() + follow_up_time_max;
  for (int round = 1; !is_stopped && !state.tasks.empty(); ++round) {
    if (round > task_rounds_min && now() >= until) break;
    for (auto left = state.tasks.size(); left > 0 && !is_stopped && !state.tasks.empty(); --left) {
      Pending next = state.tasks.pop();
      if (next.deferred != nullptr) next.deferred->fire();
      if (next.posted) next.posted();
    }
  }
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

Loop::Turns Loop::turns() const { return state_->turns; }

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

void Loop::arm_in_background(io::Deferred& deferred) {
  deferred.place_ = state_->background.push(&deferred);
}

void Loop::disarm(io::Deferred& deferred) {
  Pending* pending = state_->tasks.find(deferred.place_);
  for (io::Deferred** slot :
       {pending != nullptr ? &pending->deferred : nullptr, state_->flushes.find(deferred.place_),
        state_->background.find(deferred.place_)}) {
    if (slot == nullptr || *slot != &deferred) continue;
    *slot = nullptr;
    return;
  }
  INVARIANT(false);
}

void Loop::arm(io::Timer& timer) { state_->timers_of(timer.rank_).place(timer); }

void Loop::disarm(io::Timer& timer) { state_->timers_of(timer.rank_).remove(timer); }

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
