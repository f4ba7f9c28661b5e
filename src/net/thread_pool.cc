#include "net/thread_pool.h"

#include <pthread.h>

#include <string>

#include "base/threads.h"

namespace perdure::net {

ThreadPool::ThreadPool(Inbox& inbox, std::string_view name, int threads) : inbox_(inbox) {
  constexpr std::size_t name_bytes_max = 15;
  for (int count = 0; count < threads; ++count) {
    threads_.emplace_back([this, name = std::string(name.substr(0, name_bytes_max))] {
      ::pthread_setname_np(::pthread_self(), name.c_str());
      add_signal_stack();
      serve();
    });
  }
}

ThreadPool::~ThreadPool() {
  {
    const std::scoped_lock lock(mutex_);
    is_ending_ = true;
  }
  changed_.notify_all();
  threads_.clear();
  inbox_.withdraw(this);
}

void ThreadPool::run(Task work, Task done) {
  {
    const std::scoped_lock lock(mutex_);
    jobs_.push({std::move(work), std::move(done)});
  }
  changed_.notify_one();
}

void ThreadPool::serve() {
  for (;;) {
    std::unique_lock lock(mutex_);
    changed_.wait(lock, [this] { return is_ending_ || !jobs_.empty(); });
    if (is_ending_) return;
    Job job = jobs_.pop();
    lock.unlock();
    job.work();
    inbox_.post({.sender = this, .task = std::move(job.done), .spent = std::move(job.work)});
  }
}

}  // namespace perdure::net
