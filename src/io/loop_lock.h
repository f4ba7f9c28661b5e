#pragma once

#include <atomic>
#include <deque>
#include <functional>
#include <list>
#include <mutex>
#include <thread>

#include "base/fd.h"
#include "base/result.h"
#include "io/priority.h"
#include "io/timer.h"

namespace perdure::io {

class RealTime;

/// Keeps a loop running while one of its jobs is slow.
///
/// One lock guards the loop and all that its callbacks touch. One thread, the *runner*, runs the
/// loop and holds the lock, except where a job lets go of it with an OffLoop. If that job
/// overstays, a watchdog takes the lock and makes another thread the runner. The job keeps its
/// thread, which gets the lock back when it is free, or else by asking the runner for its place.
///
/// A thread that gives up that place sleeps inside a deferred task of the loop, and returns from
/// the task when it is the runner again. So the loop's `run` must allow several such frames at
/// once.
class LoopLock {
 public:
  struct Thread;
  /// As net::Loop has them.
  struct Controls {
    std::function<void()> run;
    std::function<void()> stop;
  };

  /// Call it, and destroy the lock, on the thread that runs the loop. No job may outlast it.
  static Result<std::shared_ptr<LoopLock>> create(Loop& loop, Controls controls);
  /// Null if it has none, as under the simulator.
  static std::shared_ptr<LoopLock> of(const Loop& loop);
  ~LoopLock();

  /// Lets the thread that made the lock use the real-time class (io/real_time.h) while `may_raise`
  /// agrees. Call it there, once that thread has the priority that it is to have otherwise. Only a
  /// loop with a watchdog may, since a long job would keep everything else from its core.
  void allow_real_time(std::function<bool()> may_raise);

  // These are for the Scheduler, which holds the lock.

  /// The runner starts a job, and may be replaced from `deadline` on: at once if `is_strict`, and
  /// otherwise within a few milliseconds, which saves a system call.
  Thread& begin_job(Instant deadline, bool is_strict);
  /// Returns once this thread is the runner. False if it has had to sleep for that.
  bool end_job(Thread& thread);
  /// Goes back to the thread that made the lock, if that is asleep. Call it last in a task.
  void return_to_first();
  /// Waits for that thread's job to end. It has the lock meanwhile, and no other does.
  void finish(Thread& thread);

  /// How often the watchdog has replaced the runner.
  [[nodiscard]] std::uint64_t takeovers() const { return takeovers_; }

 private:
  friend class OffLoop;
  friend class OnLoop;
  using Guard = std::unique_lock<std::mutex>;

  LoopLock(Loop& loop, Controls controls, Fd alarm, Fd bell);

  bool try_acquire() { return !is_held_.exchange(true, std::memory_order_acquire); }
  void acquire(Thread& thread);
  void release(Thread& thread);
  bool ask_to_run(Thread& thread);
  void serve_request();
  void set_alarm(Instant when);
  void settle_priorities();
  void watch_runner();
  bool replace_runner();
  void run_loop(Thread& thread);

  bool add_spare();
  /// Passes the lock and the loop to a thread that is asleep. Both unlock `mutex_` before they wake
  /// it, or it could pre-empt the caller and then wait for it.
  void appoint(Thread& thread, Guard& guard);
  void swap_with(Thread& successor, Guard& guard);
  void promote(Thread& thread);

  std::atomic<bool> is_held_ = true;
  std::atomic<Thread*> runner_;
  /// Of the runner's job, if it is in one.
  std::atomic<Instant> deadline_ = Instant::max();
  /// When `alarm_` rings. It is put off rather than cancelled, so most jobs leave it alone.
  Instant alarm_at_;
  /// The runner's job has set it to its very deadline.
  bool is_alarm_strict_ = false;
  std::uint64_t takeovers_ = 0;

  Controls controls_;
  /// A timerfd, which wakes the watchdog.
  Fd alarm_;
  /// An eventfd, which tells the runner of `requests_`.
  Fd bell_;
  Hold bell_watch_;
  Deferred serving_;

  /// Only the watchdog adds to them.
  std::list<Thread> threads_;
  /// The one that made the lock.
  Thread& first_;
  /// For these two lists.
  std::mutex mutex_;
  /// Those that are asleep in a job, and want the lock.
  std::deque<Thread*> requests_;
  /// Those that are asleep with nothing to do.
  std::vector<Thread*> spares_;
  /// The runner's, as the first thread had it, and that of a thread in a slow job. Both are settled
  /// before the first job.
  Priority loop_priority_;
  Priority job_priority_;
  std::unique_ptr<RealTime> real_time_;
  std::atomic<bool> is_closing_ = false;
  pid_t watchdog_id_ = 0;
  std::thread watchdog_;
};

/// Lets go of the loop's lock, so the code in its scope may take as long as it likes. That code
/// must touch only what belongs to its own strand. It does nothing outside a strand's job.
class [[nodiscard]] OffLoop {
 public:
  OffLoop();
  OffLoop(const OffLoop&) = delete;
  OffLoop& operator=(const OffLoop&) = delete;
  ~OffLoop();

 private:
  LoopLock::Thread* thread_;
};

/// Takes the lock back within an OffLoop. It does nothing elsewhere.
class [[nodiscard]] OnLoop {
 public:
  OnLoop();
  OnLoop(const OnLoop&) = delete;
  OnLoop& operator=(const OnLoop&) = delete;
  ~OnLoop();

 private:
  LoopLock::Thread* thread_;
};

/// Runs `work` in an OffLoop.
auto off_loop(auto&& work) {
  const OffLoop scope;
  return std::forward<decltype(work)>(work)();
}

/// This thread's job belongs to a strand that is being closed, and the loop is waiting for it. Long
/// work should look now and then, and give up.
[[nodiscard]] bool is_job_cancelled();

}  // namespace perdure::io
