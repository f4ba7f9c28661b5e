#pragma once

#include <cstdint>

#include "io/loop.h"

namespace perdure::net {
class Loop;
class TimerHeap;
}  // namespace perdure::net

namespace perdure::io {

/// A member that runs its task at a set time. Setting and cancelling it allocate nothing. It must
/// not outlive its loop. The task may set it again, or destroy it as the last thing that it does.
class Timer {
 public:
  Timer(Loop& loop, Task task, Rank rank = Rank::ordinary)
      : loop_(loop), rank_(rank), task_(std::move(task)) {}
  Timer(const Timer&) = delete;
  Timer& operator=(const Timer&) = delete;
  ~Timer() { cancel(); }

  /// Replaces any earlier setting. The task never runs before `due`. It may run up to `slack`
  /// later, which lets it share a wake-up.
  void set(Instant due, Duration slack = {}) {
    due_ = due;
    slack_ = slack;
    loop_.arm(*this);
    is_set_ = true;
  }
  void set_after(Duration delay, Duration slack = {}) { set(loop_.now() + delay, slack); }
  /// Leaves a setting alone that is no later.
  void set_by(Instant due, Duration slack = {}) {
    if (!is_set_ || due < due_) set(due, slack);
  }
  void cancel() {
    if (std::exchange(is_set_, false)) loop_.disarm(*this);
  }

  /// False once the task has begun.
  [[nodiscard]] bool is_set() const { return is_set_; }
  /// Of the latest setting.
  [[nodiscard]] Instant due() const { return due_; }

 private:
  friend class Loop;
  friend class net::Loop;
  friend class net::TimerHeap;

  void fire() {
    is_set_ = false;
    task_();
  }

  Loop& loop_;
  Instant due_;
  Duration slack_{};
  /// Its place in the production loop's heap, while it is set.
  std::uint32_t place_ = 0;
  bool is_set_ = false;
  Rank rank_;
  Task task_;
  /// What other loops keep it by.
  Hold hold_;
};

/// A member that runs its task at the end of a turn, once however often it was scheduled. That is
/// the moment to flush a batch. It allocates nothing, and has the same rules of life as a Timer.
class Deferred {
 public:
  Deferred(Loop& loop, Task task) : loop_(loop), task_(std::move(task)) {}
  Deferred(const Deferred&) = delete;
  Deferred& operator=(const Deferred&) = delete;
  ~Deferred() { cancel(); }

  /// In order with the others and with posted tasks. One that keeps scheduling itself starves no
  /// event.
  void schedule() {
    if (!std::exchange(is_scheduled_, true)) loop_.arm(*this);
  }
  /// The same, but after the links have sent, in turn with the other such work. That shares the
  /// rest of the turn, so the task should do a short piece and schedule itself again.
  void schedule_in_background() {
    if (!std::exchange(is_scheduled_, true)) loop_.arm_in_background(*this);
  }
  void cancel() {
    if (std::exchange(is_scheduled_, false)) loop_.disarm(*this);
  }

  /// False once the task has begun.
  [[nodiscard]] bool is_scheduled() const { return is_scheduled_; }

 private:
  friend class Loop;
  friend class net::Loop;

  void fire() {
    is_scheduled_ = false;
    task_();
  }

  Loop& loop_;
  /// Its place in the production loop's queue, while it is scheduled.
  std::uint32_t place_ = 0;
  bool is_scheduled_ = false;
  Task task_;
  /// What other loops keep it by.
  Hold hold_;
};

}  // namespace perdure::io
