#pragma once

#include <sys/epoll.h>

#include <array>
#include <optional>

#include "base/fd.h"
#include "base/lifetime.h"
#include "base/result.h"
#include "base/time.h"

namespace perdure::net {

class Watch;

/// An epoll instance, and the events that it has reported and nobody has handled yet.
class Poller {
 public:
  Poller();

  /// Sleeps until there are events, but for `limit` at most. False if a signal cut it short, as
  /// one that stops the process does: it has then not looked.
  [[nodiscard]] bool wait(std::optional<Duration> limit);
  [[nodiscard]] bool has_events() const { return next_ < count_; }
  /// Runs the task of the next event's Watch.
  void handle_next();

 private:
  friend class Watch;
  static constexpr int events_max = 128;

  Fd epoll_;
  /// The events from `next_` to `count_` are still to be handled.
  int next_ = 0;
  int count_ = 0;
  std::array<epoll_event, events_max> events_{};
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

  /// Within the task: the events that it runs for.
  [[nodiscard]] std::uint32_t ready() const { return ready_; }

 private:
  friend class Poller;

  Task task_;
  std::uint32_t ready_ = 0;
  std::uint32_t wanted_ = 0;
  /// -1 while it is stopped.
  int fd_ = -1;
  Poller& poller_;
};

}  // namespace perdure::net
