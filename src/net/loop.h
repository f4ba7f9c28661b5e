#pragma once

#include <memory>

#include "io/loop.h"

namespace boost::asio {
class io_context;
}

namespace perdure::net {

/// The production io::Loop, on Boost.Asio. Use it on one thread, and destroy it after everything
/// that was made from it. A descriptor can have one watch at a time.
class Loop final : public io::Loop {
 public:
  Loop();
  ~Loop() override;

  /// Runs until `stop`. It may be run again afterwards.
  void run();
  /// Makes `run` return once the current callback has. Before `run`, it makes the next one return.
  void stop();
  /// Runs `task` on the loop each time that the signal arrives.
  Hold on_signal(int signal, Task task);

  [[nodiscard]] Instant now() const override;
  [[nodiscard]] Duration wall_time() const override;
  [[nodiscard]] std::uint64_t random() override;
  void post(Task task) override;
  Hold after(Duration delay, Task task) override;
  Hold watch(int fd, Task task) override;
  [[nodiscard]] std::unique_ptr<io::Worker> make_worker(std::string_view name,
                                                        int threads) override;

  /// For code that speaks a foreign protocol through Asio itself.
  [[nodiscard]] boost::asio::io_context& asio();

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace perdure::net
