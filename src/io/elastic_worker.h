#pragma once

#include <atomic>
#include <cstdint>
#include <list>
#include <map>
#include <memory>
#include <string>

#include "io/timer.h"

namespace perdure::io {

/// A Worker for jobs that may block for ever, as on a network share whose server has gone.
///
/// It has a few threads, so that busy jobs take turns. Once half of those are blocked and other
/// jobs wait, it leaves them to their jobs and goes on with a new pool. A job counts as *blocked*
/// if its thread has used no CPU time between two looks.
class ElasticWorker final : public Worker {
 public:
  static constexpr Duration look_every = 100ms;
  /// With so many threads in all, further jobs wait.
  static constexpr int threads_max = 2048;

  ElasticWorker(Loop& loop, std::string name, int threads);

  void run(Task work, Task done) override;
  /// Destroying the worker would wait for these.
  [[nodiscard]] bool has_running_jobs() const;

 private:
  /// One higher for each new pool.
  using PoolNumber = std::int64_t;
  struct Job;
  using Jobs = std::list<std::shared_ptr<Job>>;
  struct Pool {
    int threads = 0;
    std::size_t jobs = 0;
    std::unique_ptr<Worker> worker;
  };

  void submit(Jobs::iterator job);
  void look();
  void add_pool(int threads);

  Loop& loop_;
  std::string name_;
  int usual_threads_;
  Jobs jobs_;
  /// The last one gets the new jobs.
  std::map<PoolNumber, Pool> pools_;
  Timer next_look_{loop_, [this] { look(); }};
};

}  // namespace perdure::io
