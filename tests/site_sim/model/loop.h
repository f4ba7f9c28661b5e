#pragma once

#include <deque>
#include <vector>

#include "io/loop.h"
#include "sim/chance.h"
#include "tests/site_sim/model/host.h"

namespace perdure::site_sim {

/// Runs `work`, and gives the CPU time that it took if the hardware counts that.
Duration time_code(const Hardware& hardware, Task work);

/// A part's thread, whose turns take time. A turn runs the events that are waiting and all that
/// they post. Its host then computes what they cost, and only then does anything leave.
class Loop final : public io::Loop {
 public:
  Loop(Host& host, sim::Chance& chance) : host(host), chance_(chance) {}

  [[nodiscard]] Instant now() const override { return host.clock.now(); }
  [[nodiscard]] Duration wall_time() const override;
  [[nodiscard]] std::uint64_t random() override { return chance_.next(); }
  void post(Task task) override;
  Hold after(Duration delay, Task task) override;
  Hold watch(int fd, Task task) override;
  /// Each job ends with a synced write.
  [[nodiscard]] std::unique_ptr<io::Worker> make_worker(std::string_view name,
                                                        int threads) override;

  /// An event, which waits its turn.
  void enqueue(Duration cost, Task task);
  /// These two are for a turn that is running.
  void charge(Duration cost) { turn_cost_ += cost; }
  void after_turn(Task task) { outputs_.push_back(std::move(task)); }

  Host& host;
  /// As in Host::compute.
  double weight = 1;
  /// What all its turns have cost on a host of mean speed.
  Duration cpu_time{};

 private:
  struct Event {
    Duration cost;
    Task task;
  };

  void take_turn(Duration cost);
  void end_turn();

  sim::Chance& chance_;
  std::deque<Event> events_;
  std::deque<Task> posted_;
  std::vector<Task> outputs_;
  Duration turn_cost_{};
  bool is_awake_ = false;
  bool is_in_turn_ = false;
};

}  // namespace perdure::site_sim
