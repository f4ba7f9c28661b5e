#pragma once

#include <atomic>
#include <functional>
#include <thread>

#include "base/result.h"

namespace perdure::servers::storage {

/// Makes the server run a batch. Any thread may call it.
using Waker = std::function<void()>;

/// Work that would hold up other calls, on a thread of its own, which stays for the next.
class Job {
 public:
  using Work = std::move_only_function<Result<>()>;

  explicit Job(const Waker& wake) : wake_(wake) {}
  /// Waits for the work.
  ~Job();

  /// The last one's outcome must have been taken. The work is destroyed on its thread.
  void start(Work work);
  /// From `start` until `take`.
  [[nodiscard]] bool is_started() const { return state_ != State::idle; }
  [[nodiscard]] bool is_running() const { return state_ == State::running; }
  [[nodiscard]] bool is_done() const { return state_ == State::done; }
  /// Has the server woken when it is done, even if it is already.
  void wake_when_done();
  void wait() const { state_.wait(State::running); }
  /// Waits, if need be.
  Result<> take();

 private:
  enum class State : int { idle, running, done, ending };  // NOLINT(performance-enum-size): a futex

  void run();

  const Waker& wake_;
  std::atomic<State> state_ = State::idle;
  std::atomic<bool> is_awaited_ = false;
  /// Both are the thread's while the state is `running`.
  Work work_;
  Result<> outcome_;
  std::jthread thread_;
};

/// Calls `work` with each index of a range, on as many threads as that takes, so that syncs share
/// flushes of the disk's cache.
Result<> run_side_by_side(std::size_t from, std::size_t to, std::size_t per_thread,
                          const std::function<Result<>(std::size_t)>& work);

}  // namespace perdure::servers::storage
