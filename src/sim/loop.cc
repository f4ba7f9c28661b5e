#include "sim/loop.h"

#include "base/invariant.h"

namespace perdure::sim {

class Loop::Worker final : public io::Worker {
 public:
  Worker(Loop& loop, const Duration& delay, int threads)
      : loop_(loop), delay_(delay), idle_threads_(threads) {}

  void run(Task work, Task done) override {
    waiting_.push_back({std::move(work), std::move(done)});
    start_next();
  }

 private:
  struct Job {
    Task work;
    Task done;
    Hold timer;
  };

  Duration draw_latency() { return loop_.job_latency_.draw(loop_.chance_); }

  void start_next() {
    if (idle_threads_ == 0 || waiting_.empty()) return;
    --idle_threads_;
    const std::uint64_t number = ++started_;
    Job& job = running_[number] = std::move(waiting_.front());
    waiting_.pop_front();
    job.timer = loop_.after(delay_ + draw_latency(), [this, &job, number] {
      ++loop_.jobs_;
      job.work();
      job.timer =
          loop_.after(loop_.device_time_() + draw_latency(), [this, number] { finish(number); });
    });
  }

  void finish(std::uint64_t number) {
    Job job = std::move(running_.extract(number).mapped());
    ++idle_threads_;
    start_next();
    job.done();
  }

  Loop& loop_;
  const Duration& delay_;
  int idle_threads_;
  std::uint64_t started_ = 0;
  std::deque<Job> waiting_;
  std::map<std::uint64_t, Job> running_;
};

Loop::Loop(Clock& clock, Chance& chance, const Latency& job_latency,
           std::function<Duration()> device_time)
    : clock_(clock),
      chance_(chance),
      job_latency_(job_latency),
      device_time_(std::move(device_time)) {}

Duration Loop::wall_time() const { return now().time_since_epoch() + wall_offset_; }

Hold Loop::after(Duration delay, Task task) {
  const std::uint64_t number = schedule(delay, std::move(task));
  // The task is destroyed outside the map, since it may own other timers.
  return Hold(lifetime_.guard([this, number] { const auto task = tasks_.extract(number); }));
}

Hold Loop::watch(int /*fd*/, Task /*task*/) {
  broken_invariant("simulated code watches no descriptor", __FILE__, __LINE__);
}

std::unique_ptr<io::Worker> Loop::make_worker(std::string_view name, int threads) {
  return std::make_unique<Worker>(*this, worker_delays_[std::string(name)], threads);
}

void Loop::pause(Duration duration) {
  paused_until_ = std::max(paused_until_, now() + duration);
  clock_.after(duration, lifetime_.guard([this] { run_due_tasks(); }));
}

std::uint64_t Loop::schedule(Duration delay, Task task) {
  const std::uint64_t number = ++scheduled_;
  tasks_.emplace(number, std::move(task));
  clock_.after(std::max(delay, Duration{}), lifetime_.guard([this, number] {
    due_.push_back(number);
    run_due_tasks();
  }));
  return number;
}

void Loop::run_due_tasks() {
  while (!due_.empty() && now() >= paused_until_) {
    auto task = tasks_.extract(due_.front());
    due_.pop_front();
    if (task.empty()) continue;
    const std::uint64_t jobs = jobs_;
    task.mapped()();
    // A job's work is a task here, but a real one has a thread of its own.
    if (jobs_ == jobs && std::exchange(woken_at_, now()) != now()) ++wake_ups_;
  }
}

}  // namespace perdure::sim
