#pragma once

#include <vector>

#include "sim/clock.h"
#include "tests/site_sim/model/costs.h"

namespace perdure::site_sim {

/// Cores, a disk and a network card. All threads that have work share the cores by weight, after
/// the kernel's work on packets, which takes one. The disk and the card serve in order of arrival.
class Host {
 public:
  /// `slowness` multiplies all CPU time.
  Host(sim::Clock& clock, const Hardware& hardware, double slowness)
      : clock(clock), hardware(hardware), slowness_(slowness) {}

  /// As one thread.
  void compute(Duration cost, Task done, double weight = 1);
  void use_disk(std::uint64_t bytes, Task done);
  void handle_packets(double count);
  /// How long from now until these bytes have reached another host.
  [[nodiscard]] Duration transmit(std::uint64_t bytes);

  /// Nothing that it has begun ever ends.
  void cut_power() { is_on_ = false; }
  [[nodiscard]] bool is_on() const { return is_on_; }
  /// All the work that its cores have been given.
  [[nodiscard]] Duration cpu_time() const { return cpu_time_; }

  sim::Clock& clock;
  const Hardware& hardware;

 private:
  struct Job {
    double weight;
    /// CPU time, in ns.
    double left;
    Task done;
  };

  /// Calls `visit(job, share)` with the part of a core that each gets of so many.
  void share_out(int cores, auto visit);
  void catch_up();
  void arm();
  void finish_due();

  double slowness_;
  bool is_on_ = true;
  Duration cpu_time_{};
  Instant progress_at_;
  /// The heaviest first.
  std::vector<Job> jobs_;
  Instant alarm_ = Instant::max();
  Instant kernel_free_at_;
  Instant disk_free_at_;
  Instant card_free_at_;
};

}  // namespace perdure::site_sim
