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

/// Urgent work is brief, and other machines wait for it. It does not wait for the end of a turn.
enum class Rank : std::uint8_t { ordinary, urgent };

/// One thread's time and turn-taking. Protocol code gets its clock, timers and chance from here and
/// nowhere else, so that it runs unchanged under the simulator.
///
/// A turn handles the events that are ready, then the timers that are due, then what those have
/// posted or deferred. It sends what has gathered on each link, and then gives work in the
/// background as much time as all that took.
///
/// A long turn has *pauses*, in which the loop handles urgent links and timers and what workers
/// have finished, runs what has been posted or deferred so far, and sends. So only an ordinary
/// timer is sure to come after all the events that were ready when it fell due.
///
/// No callback runs inside the call that set it up. A callback may drop its own Hold.
class Loop {
 public:
  /// Running totals. A turn that a timer should have begun sooner counts from then.
  struct Turns {
    Duration busy{};
    /// Of each turn's length, in seconds. Over a period, the mean wait of an event that comes at
    /// any moment is the increase of this, divided by twice the period.
    double squares = 0;
  };

  virtual ~Loop() = default;

  [[nodiscard]] virtual Instant now() const = 0;
  /// When this turn began, which takes no reading of the clock. It is behind `now` by as long as
  /// the thread has run or been stalled since, so no lease or promised timeout may rest on it.
  [[nodiscard]] virtual Instant turn_time() const { return now(); }
  /// Those that have ended.
  [[nodiscard]] virtual Turns turns() const { return {}; }
  /// Since 1970. It may step either way.
  [[nodiscard]] virtual Duration wall_time() const = 0;
  /// Unpredictable in production, so it may serve as a nonce.
  [[nodiscard]] virtual std::uint64_t random() = 0;

  /// Runs `task` later in this turn, or in the next. A hot path has a Deferred instead.
  virtual void post(Task task) = 0;
  /// A hot path has a Timer instead.
  virtual Hold after(Duration delay, Task task) = 0;
  /// Runs `task` whenever `fd` has something to read. The caller keeps `fd` open meanwhile.
  virtual Hold watch(int fd, Task task) = 0;
  /// Runs `task` after each write to an eventfd, or once for several. Nobody need read it. It is
  /// urgent.
  virtual Hold watch_eventfd(int fd, Task task);

  [[nodiscard]] virtual std::unique_ptr<Worker> make_worker(std::string_view name, int threads) = 0;

 private:
  friend class Deferred;
  friend class Timer;

  /// Unless a loop has a quicker way, these rest on `after`.
  virtual void arm(Timer& timer);
  virtual void disarm(Timer& timer);
  virtual void arm(Deferred& deferred);
  virtual void arm_in_background(Deferred& deferred) { arm(deferred); }
  virtual void disarm(Deferred& deferred);
};

}  // namespace perdure::io
