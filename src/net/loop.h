#pragma once

#include <memory>

#include "io/loop.h"

namespace perdure::net {

class Inbox;
class Poller;

/// The production io::Loop, on epoll. Use it on one thread, and destroy it after everything that
/// was made from it. A descriptor can have one watch at a time.
class Loop final : public io::Loop {
 public:
  Loop();
  ~Loop() override;

  /// Runs until `stop`. It may be run again afterwards.
  void run();
  /// Makes `run` return once the current callback has. Before `run`, it makes the next one return.
  void stop();
  /// Whether some thread is in `run`. Any thread may ask.
  [[nodiscard]] bool is_running() const;
  /// Runs `task` on the loop each time that the signal arrives.
  Hold on_signal(int signal, Task task);

  [[nodiscard]] Instant now() const override;
  [[nodiscard]] Instant turn_time() const override;
  [[nodiscard]] Turns turns() const override;
  [[nodiscard]] Duration wall_time() const override;
  [[nodiscard]] std::uint64_t random() override;
  void post(Task task) override;
  Hold after(Duration delay, Task task) override;
  Hold watch(int fd, Task task) override;
  Hold watch_eventfd(int fd, Task task) override;
  [[nodiscard]] std::unique_ptr<io::Worker> make_worker(std::string_view name,
                                                        int threads) override;

  /// Schedules it for after the deferred tasks, when links send what they have gathered.
  void schedule_last(io::Deferred& deferred);
  /// For code that has sockets or threads of its own.
  [[nodiscard]] Poller& poller();
  [[nodiscard]] Inbox& inbox();

 private:
  struct State;

  void arm(io::Timer& timer) override;
  void disarm(io::Timer& timer) override;
  void arm(io::Deferred& deferred) override;
  void arm_in_background(io::Deferred& deferred) override;
  void disarm(io::Deferred& deferred) override;

  void wait();
  void take_turn();
  void handle_events();
  void run_background();
  void pause_if_due();
  void run_tasks_and_send();
  Hold watch_for(int fd, std::uint32_t events, Task task);

  std::unique_ptr<State> state_;
};

}  // namespace perdure::net
