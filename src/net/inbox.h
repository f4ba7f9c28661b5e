#pragma once

#include <atomic>
#include <mutex>
#include <vector>

#include "net/poller.h"
#include "net/queue.h"

namespace perdure::net {

/// Tasks that other threads hand to a loop. That takes a system call only if the loop is asleep.
class Inbox {
 public:
  struct Letter {
    /// Whatever it is to be withdrawn by.
    const void* sender = nullptr;
    Task task;
    /// Never run, but destroyed on the loop after `task`.
    Task spent;
  };

  explicit Inbox(Poller& poller);

  /// The only method for other threads.
  void post(Letter letter);
  /// Drops the letters of a sender that posts no more.
  void withdraw(const void* sender);

  /// False if there is mail. Otherwise the next letter wakes the poller, until `collect`.
  [[nodiscard]] bool may_sleep();
  /// Takes in what has been posted.
  void collect();
  [[nodiscard]] bool has_letters() const { return !collected_.empty(); }
  void run_next();

 private:
  enum class State : std::uint8_t { awake, asleep, has_mail };

  /// It becomes and stops being `has_mail` only under `mutex_`.
  std::atomic<State> state_ = State::awake;
  Queue<Letter> collected_;
  std::mutex mutex_;
  std::vector<Letter> posted_;
  /// An eventfd that is never read.
  Fd bell_;
  Watch watch_;
};

}  // namespace perdure::net
