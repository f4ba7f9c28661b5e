#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string_view>

#include "base/lifetime.h"
#include "base/time.h"

namespace perdure::io {

/// Threads for work that would stall a Loop. With one thread, jobs run and finish in order.
/// Destroying it waits for the running jobs, and drops the rest and every `done`.
class Worker {
 public:
  virtual ~Worker() = default;

  /// Runs `work` off the loop, then `done` on it. Both are destroyed on the loop.
  virtual void run(Task work, Task done) = 0;

  /// The same, passing what `work` returns to `done`.
  template <typename Work, typename Done>
  void compute(Work work, Done done) {
    auto slot = std::make_shared<std::optional<decltype(work())>>();
    run([slot, work = std::move(work)]() mutable { slot->emplace(work()); },
        [slot, done = std::move(done)]() mutable { done(std::move(**slot)); });
  }
};

class Deferred;
class Timer;

/// One thread's time and turn-taking. Protocol code gets its clock, timers and chance from here and
/// nowhere else, so that it runs unchanged under the simulator.
///
/// A turn handles the events that are ready, then the timers that are due, then what those have
/// posted or deferred. Last, it sends what has gathered on each link.
///
/// No callback runs inside the call that set it up. A callback may drop its own Hold.
class Loop {
 public:
  virtual ~Loop() = default;

  [[nodiscard]] virtual Instant now() const = 0;
  /// When this turn began, which takes no reading of the clock. It is behind `now` by as long as
  /// the thread has run or been stalled since, so no lease or promised timeout may rest on it.
  [[nodiscard]] virtual Instant turn_time() const { return now(); }
  /// Since 1970. It may step either way.
  [[nodiscard]] virtual Duration wall_time() const = 0;
  /// Unpredictable in production, so it may serve as a nonce.
  [[nodiscard]] virtual std::uint64_t random() = 0;

  /// Runs `task` after the events that are ready now. A hot path has a Deferred instead.
  virtual void post(Task task) = 0;
  /// A hot path has a Timer instead.
  virtual Hold after(Duration delay, Task task) = 0;
  /// Runs `task` whenever `fd` has something to read. The caller keeps `fd` open meanwhile.
  virtual Hold watch(int fd, Task task) = 0;
  /// Runs `task` after each write to an eventfd, or once for several. Nobody need read it.
  virtual Hold watch_eventfd(int fd, Task task);

  [[nodiscard]] virtual std::unique_ptr<Worker> make_worker(std::string_view name, int threads) = 0;

 private:
  friend class Deferred;
  friend class Timer;

  /// Unless a loop has a quicker way, these rest on `after`.
  virtual void arm(Timer& timer);
  virtual void disarm(Timer& timer);
  virtual void arm(Deferred& deferred);
  virtual void disarm(Deferred& deferred);
};

}  // namespace perdure::io
