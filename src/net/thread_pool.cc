#include "net/thread_pool.h"

#include <pthread.h>

#include <algorithm>
#include <string>

#include "base/thread_cache.h"
#include "base/threads.h"

namespace perdure::net {

ThreadPool::ThreadPool(Inbox& inbox, std::string_view name, int threads)
    : inbox_(inbox), wake_ups_(threads) {
  constexpr std::size_t name_bytes_max = 15;
  for (std::condition_variable& wake_up : wake_ups_) {
    threads_.emplace_back([this, &wake_up, name = std::string(name.substr(0, name_bytes_max))] {
      ::pthread_setname_np(::pthread_self(), name.c_str());
      add_signal_stack();
      serve(wake_up);
    });
  }
}

ThreadPool::~ThreadPool() {
  {
    const std::scoped_lock lock(mutex_);
    is_ending_ = true;
  }
  for (std::condition_variable& wake_up : wake_ups_) wake_up.notify_one();
  threads_.clear();
  inbox_.withdraw(this);
}

void ThreadPool::run(Task work, Task done) {
  std::unique_lock lock(mutex_);
  jobs_.push({std::move(work), std::move(done)});
  if (sleepers_.empty()) return;
  std::condition_variable* const sleeper = sleepers_.back();
  sleepers_.pop_back();
  lock.unlock();
  sleeper->notify_one();
}

void ThreadPool::await_job(std::condition_variable& wake_up, std::unique_lock<std::mutex>& lock) {
  const auto is_called = [&] { return is_ending_ || std::ranges::count(sleepers_, &wake_up) == 0; };
  while (!is_ending_ && jobs_.empty()) {
    sleepers_.push_back(&wake_up);
    if (wake_up.wait_for(lock, thread_idle_time, is_called)) continue;
    lock.unlock();
    release_thread_memory();
    lock.lock();
    wake_up.wait(lock, is_called);
  }
}

void ThreadPool::serve(std::condition_variable& wake_up) {
  for (;;) {
    std::unique_lock lock(mutex_);
    await_job(wake_up, lock);
    if (is_ending_) return;
    Job job = jobs_.pop();
    lock.unlock();
    job.work();
    inbox_.post({.sender = this, .task = std::move(job.done), .spent = std::move(job.work)});
  }
}

}  // namespace perdure::net
