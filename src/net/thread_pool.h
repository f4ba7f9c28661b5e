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

  void serve(std::condition_variable& wake_up);
  void await_job(std::condition_variable& wake_up, std::unique_lock<std::mutex>& lock);

  Inbox& inbox_;
  /// One for each thread.
  std::vector<std::condition_variable> wake_ups_;
  /// Guards the next three.
  std::mutex mutex_;
  /// The last to fall asleep is woken first, so a light load keeps only one thread's caches in use.
  std::vector<std::condition_variable*> sleepers_;
  Queue<Job> jobs_;
  bool is_ending_ = false;
  std::vector<std::jthread> threads_;
};

}  // namespace perdure::net
