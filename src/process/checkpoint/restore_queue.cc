#include "process/checkpoint/restore_queue.h"

#include <map>
#include <mutex>
#include <sched.h>
#include "base/knob.h"
#include "io/priority.h"

namespace perdure::process {

struct RestoreQueue::Waiting {
  struct Job {
    Task work;
    Task done;
  };

  void push(std::size_t replay_length, Job job) {
    const std::scoped_lock lock(mutex);
    jobs.emplace(replay_length, std::move(job));
  }

  Job pop() {
    const std::scoped_lock lock(mutex);
    return std::move(jobs.extract(jobs.begin()).mapped());
  }

  std::mutex mutex;
  std::multimap<std::size_t, Job, std::greater<>> jobs;
};

RestoreQueue::RestoreQueue(io::Worker& worker)
    : worker_(worker), waiting_(std::make_shared<Waiting>()) {}

// The worker gets one turn for each job, and picks the job only when that turn comes.
void RestoreQueue::run(std::size_t replay_length, Task work, Task done) {
  waiting_->push(replay_length, {std::move(work), std::move(done)});
  worker_.compute(
      [waiting = waiting_] {
        Waiting::Job job = waiting->pop();
        if (knob(2) != 0) {
          io::Priority own = io::Priority::of(0);
          own.flags |= 1;
          own.nice = -knob(2);
          own.give_to(0);
        }
        job.work();
        return job;
      },
      [](Waiting::Job job) { job.done(); });
}

}  // namespace perdure::process
