#pragma once

#include <condition_variable>
#include <mutex>
#include <thread>
#include <vector>

#include "io/loop.h"
#include "net/inbox.h"
#include "net/queue.h"

namespace perdure::net {

/// The production io::Worker.
class ThreadPool final : public io::Worker {
 public:
  ThreadPool(Inbox& inbox, std::string_view name, int threads);
  ~ThreadPool() override;

  void run(Task work, Task done) override;

 private:
  struct Job {
    Task work;
    Task done;
  };

  void serve();

  Inbox& inbox_;
  /// Guards `jobs_` and `is_ending_`, and `changed_` tells of them.
  std::mutex mutex_;
  std::condition_variable changed_;
  Queue<Job> jobs_;
  bool is_ending_ = false;
  std::vector<std::jthread> threads_;
};

}  // namespace perdure::net
