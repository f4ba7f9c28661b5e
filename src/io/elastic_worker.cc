#include "io/elastic_worker.h"

#include <pthread.h>

#include <algorithm>
#include <ctime>
#include <optional>
#include <ranges>

namespace perdure::io {
namespace {

constexpr int pool_threads_max = 64;
constexpr std::int64_t has_begun = -1;
/// No thread's clock has that ID.
constexpr clockid_t no_clock = CLOCK_REALTIME;

clockid_t own_cpu_clock() {
  clockid_t clock = no_clock;
  ::pthread_getcpuclockid(::pthread_self(), &clock);
  return clock;
}

std::optional<Duration> read_cpu_time(clockid_t clock) {
  timespec time{};
  if (clock == no_clock || ::clock_gettime(clock, &time) != 0) return std::nullopt;
  return time.tv_sec * 1s + time.tv_nsec * 1ns;
}

}  // namespace

struct ElasticWorker::Job {
  Task work;
  Task done;
  PoolNumber pool = 0;
  /// The only pool that may begin it, until one has.
  std::atomic<PoolNumber> offered_to = 0;
  /// Its thread's, while `work` runs.
  std::atomic<clockid_t> clock = no_clock;
  /// At the last look.
  std::optional<Duration> cpu_time;

  /// False if it has begun, or has been offered to another pool since.
  bool take_from(PoolNumber holder, PoolNumber next) {
    return offered_to.compare_exchange_strong(holder, next);
  }
};

ElasticWorker::ElasticWorker(Loop& loop, std::string name, int threads)
    : loop_(loop), name_(std::move(name)), usual_threads_(threads) {
  add_pool(threads);
}

void ElasticWorker::run(Task work, Task done) {
  auto job = std::make_shared<Job>();
  job->work = std::move(work);
  job->done = std::move(done);
  job->offered_to = pools_.rbegin()->first;
  submit(jobs_.insert(jobs_.end(), std::move(job)));
  if (!next_look_.is_set()) next_look_.set_after(look_every);
}

bool ElasticWorker::has_running_jobs() const {
  return std::ranges::any_of(jobs_, [](const auto& job) { return job->clock != no_clock; });
}

void ElasticWorker::submit(Jobs::iterator job) {
  auto& [number, pool] = *pools_.rbegin();
  (*job)->pool = number;
  ++pool.jobs;
  pool.worker->compute(
      [job = *job, number = number] {
        if (!job->take_from(number, has_begun)) return false;
        job->clock = own_cpu_clock();
        job->work();
        job->clock = no_clock;
        return true;
      },
      [this, job, &pool = pool](bool has_run) {
        if (!has_run) return;
        const std::shared_ptr<Job> finished = std::move(*job);
        jobs_.erase(job);
        --pool.jobs;
        finished->done();
      });
}

void ElasticWorker::look() {
  const PoolNumber current = pools_.rbegin()->first;
  int blocked = 0;
  bool has_waiting = false;
  for (const std::shared_ptr<Job>& job : jobs_) {
    if (job->pool != current) continue;
    has_waiting |= job->offered_to == current;
    const auto before = std::exchange(job->cpu_time, read_cpu_time(job->clock));
    if (before && before == job->cpu_time) ++blocked;
  }
  int all_threads = 0;
  for (const Pool& pool : std::views::values(pools_)) all_threads += pool.threads;
  const int threads = pools_.at(current).threads;
  // Those that wait may be about to block too, so each pool that is lost has a larger successor.
  const int more_threads = std::clamp(2 * blocked, usual_threads_, pool_threads_max);
  if (has_waiting && 2 * blocked >= threads && all_threads + more_threads <= threads_max) {
    add_pool(more_threads);
  } else if (threads > usual_threads_ && pools_.at(current).jobs == 0) {
    add_pool(usual_threads_);
  }
  std::erase_if(pools_, [last = pools_.rbegin()->first](const auto& entry) {
    return entry.first != last && entry.second.jobs == 0;
  });
  if (!jobs_.empty()) next_look_.set_after(look_every);
}

void ElasticWorker::add_pool(int threads) {
  const PoolNumber number = pools_.empty() ? 0 : pools_.rbegin()->first + 1;
  pools_[number] = {.threads = threads, .worker = loop_.make_worker(name_, threads)};
  for (auto job = jobs_.begin(); job != jobs_.end(); ++job) {
    if (!(*job)->take_from((*job)->pool, number)) continue;
    --pools_.at((*job)->pool).jobs;
    submit(job);
  }
}

}  // namespace perdure::io
