#pragma once

#include <deque>
#include <functional>
#include <map>

#include "io/loop.h"
#include "sim/chance.h"
#include "sim/clock.h"

namespace perdure::sim {

/// One program's loop. Its tasks take no time, and end with it. It has no descriptors to watch.
class Loop final : public io::Loop {
 public:
  /// A worker's job takes `job_latency` before it runs, and as long again before its `done`.
  /// `device_time` is asked after each job how much longer its writes take.
  Loop(
      Clock& clock, Chance& chance, const Latency& job_latency,
      std::function<Duration()> device_time = [] { return Duration{}; });

  [[nodiscard]] Instant now() const override { return clock_.now(); }
  [[nodiscard]] Duration wall_time() const override;
  [[nodiscard]] std::uint64_t random() override { return chance_.next(); }
  void post(Task task) override { schedule({}, std::move(task)); }
  Hold after(Duration delay, Task task) override;
  Hold watch(int fd, Task task) override;
  [[nodiscard]] std::unique_ptr<io::Worker> make_worker(std::string_view name,
                                                        int threads) override;

  /// Runs nothing for `duration`, and then all that has come due, in order.
  void pause(Duration duration);
  /// Each job of the workers with that name waits so much longer before it runs.
  void delay_worker(const std::string& name, Duration delay) { worker_delays_[name] = delay; }
  void step_wall_time(Duration step) { wall_offset_ += step; }

  /// The instants at which it has run a task, and the jobs that its workers have begun.
  [[nodiscard]] std::uint64_t wake_ups() const { return wake_ups_; }
  [[nodiscard]] std::uint64_t jobs() const { return jobs_; }

 private:
  class Worker;

  std::uint64_t schedule(Duration delay, Task task);
  void run_due_tasks();

  Clock& clock_;
  Chance& chance_;
  const Latency& job_latency_;
  std::function<Duration()> device_time_;
  std::map<std::string, Duration> worker_delays_;
  Duration wall_offset_ = std::chrono::years(50);
  Instant paused_until_;
  std::uint64_t scheduled_ = 0;
  Instant woken_at_ = Instant::min();
  std::uint64_t wake_ups_ = 0;
  std::uint64_t jobs_ = 0;
  std::map<std::uint64_t, Task> tasks_;
  std::deque<std::uint64_t> due_;
  Lifetime lifetime_;
};

}  // namespace perdure::sim
