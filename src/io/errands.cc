#include "io/errands.h"

#include <pthread.h>

#include <condition_variable>
#include <deque>

#include "base/thread_cache.h"
#include "base/threads.h"

namespace perdure::io {
namespace {

/// No errand waits for another: there is a thread for each, which then stays a while for the next.
class Runners {
 public:
  void start(Task work) {
    std::unique_lock lock(mutex_);
    ++unfinished_;
    waiting_.push_back(std::move(work));
    const bool has_thread = unfinished_ <= threads_;
    if (!has_thread) ++threads_;
    lock.unlock();
    // To wake them all avoids glibc's bug 25847, which can lose the signal to one.
    has_thread ? arrived_.notify_all() : std::thread([this] { serve(); }).detach();
  }

  void await_all() {
    std::unique_lock lock(mutex_);
    finished_.wait(lock, [this] { return unfinished_ == 0; });
  }

 private:
  void serve() {
    block_signals();
    add_signal_stack();
    ::pthread_setname_np(::pthread_self(), "errand");
    std::unique_lock lock(mutex_);
    while (arrived_.wait_for(lock, thread_idle_time, [this] { return !waiting_.empty(); })) {
      Task work = std::move(waiting_.front());
      waiting_.pop_front();
      lock.unlock();
      std::exchange(work, nullptr)();
      lock.lock();
      if (--unfinished_ == 0) finished_.notify_all();
    }
    --threads_;
  }

  std::mutex mutex_;
  std::condition_variable arrived_;
  std::condition_variable finished_;
  std::deque<Task> waiting_;
  std::size_t unfinished_ = 0;
  std::size_t threads_ = 0;
};

Runners& runners() {
  static auto& kept = *new Runners;
  return kept;
}

}  // namespace

void start_errand(Task work) { is_in_job() ? runners().start(std::move(work)) : work(); }

void await_errands() { runners().await_all(); }

}  // namespace perdure::io
