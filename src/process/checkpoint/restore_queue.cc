#include "process/checkpoint/restore_queue.h"

#include <map>
#include <mutex>

namespace perdure::process {

struct RestoreQueue::Waiting {
  struct Job {
    Task work;
    Task done;
  };

  void push(Claim claim, Job job) {
    const Duration term = claim.lease_term > Duration{} ? claim.lease_term : Duration::max();
    const std::scoped_lock lock(mutex);
    jobs.emplace(std::pair(-term, claim.replay_length), std::move(job));
  }

  Job pop() {
    const std::scoped_lock lock(mutex);
    return std::move(jobs.extract(jobs.begin()).mapped());
  }

  std::mutex mutex;
  std::multimap<std::pair<Duration, std::size_t>, Job, std::greater<>> jobs;
};

RestoreQueue::RestoreQueue(io::Worker& worker)
    : worker_(worker), waiting_(std::make_shared<Waiting>()) {}

// The worker gets one turn for each job, and picks the job only when that turn comes.
void RestoreQueue::run(Claim claim, Task work, Task done) {
  waiting_->push(claim, {std::move(work), std::move(done)});
  worker_.compute(
      [waiting = waiting_] {
        Waiting::Job job = waiting->pop();
        job.work();
        return job;
      },
      [](Waiting::Job job) { job.done(); });
}

}  // namespace perdure::process
