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

/// One thread's time and turn-taking. Protocol code gets its clock, timers and chance from here and
/// nowhere else, so that it runs unchanged under the simulator.
///
/// No callback runs inside the call that set it up. A callback may drop its own Hold.
class Loop {
 public:
  virtual ~Loop() = default;

  [[nodiscard]] virtual Instant now() const = 0;
  /// Since 1970. It may step either way.
  [[nodiscard]] virtual Duration wall_time() const = 0;
  /// Unpredictable in production, so it may serve as a nonce.
  [[nodiscard]] virtual std::uint64_t random() = 0;

  /// Runs `task` after the events that are ready now, which is the moment to flush a batch.
  virtual void post(Task task) = 0;
  virtual Hold after(Duration delay, Task task) = 0;
  /// Runs `task` whenever `fd` has something to read. The caller keeps `fd` open meanwhile.
  virtual Hold watch(int fd, Task task) = 0;

  [[nodiscard]] virtual std::unique_ptr<Worker> make_worker(std::string_view name, int threads) = 0;
};

}  // namespace perdure::io
