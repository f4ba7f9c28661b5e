#pragma once

#include <sys/epoll.h>

#include <optional>

#include "base/fd.h"
#include "base/lifetime.h"
#include "base/result.h"
#include "base/time.h"
#include "net/queue.h"

namespace perdure::net {

class Watch;

/// An epoll instance, and the events that it has reported and nobody has handled yet.
class Poller {
 public:
  Poller();

  /// Sleeps until there are events, but for `limit` at most. False if a signal cut it short, as
  /// one that stops the process does: it has then not looked.
  [[nodiscard]] bool wait(std::optional<Duration> limit);
  /// Sleeps through all events but those of the `expected_waker`, so that a program that makes one
  /// system call after another is not slowed.
  static void nap(Duration length);
  /// Finds the urgent events alone, and does not sleep. The others are reported again by `wait`.
  void look_for_urgent();
  [[nodiscard]] bool has_events() const { return has_urgent() || !ordinary_.empty(); }
  [[nodiscard]] bool has_urgent() const { return !urgent_.empty(); }
  /// Whether some watch has been marked as urgent.
  [[nodiscard]] bool expects_urgent() const { return marked_watches_ > 0; }
  /// Runs the task of the next event's Watch. The urgent ones come first.
  void handle_next();

 private:
  friend class Watch;

  /// Returns what epoll does.
  int collect(const timespec* timeout, bool wants_ordinary);

  Fd epoll_;
  /// Those that are still to be handled. One whose watch has stopped points to nothing.
  Queue<epoll_event> urgent_;
  Queue<epoll_event> ordinary_;
  int marked_watches_ = 0;
};

/// A member that runs its task while a descriptor is ready. Stop or destroy it before closing the
/// descriptor. The task may destroy it as the last thing that it does.
class Watch {
 public:
  Watch(Poller& poller, Task task) : task_(std::move(task)), poller_(poller) {}
  Watch(const Watch&) = delete;
  Watch& operator=(const Watch&) = delete;
  ~Watch() { stop(); }

  /// `events` are epoll's. It fails with EPERM for a file that is always ready.
  Result<> start(int fd, std::uint32_t events);
  /// Costs nothing if they are the same.
  void change(std::uint32_t events);
  void stop();
  /// Until it stops. One with EPOLLET is urgent anyway, since its events are reported only once.
  void mark_as_urgent();

  /// Within the task: the events that it runs for.
  [[nodiscard]] std::uint32_t ready() const { return ready_; }

 private:
  friend class Poller;

  Task task_;
  std::uint32_t ready_ = 0;
  std::uint32_t wanted_ = 0;
  bool is_marked_ = false;
  /// -1 while it is stopped.
  int fd_ = -1;
  Poller& poller_;
};

}  // namespace perdure::net
