#pragma once

#include <memory>
#include <optional>

#include "sim/disk.h"
#include "sim/loop.h"
#include "sim/network.h"

namespace perdure::sim {

/// What the machines of one simulation share. The same seed and calls give the same run.
struct World {
  explicit World(std::uint64_t seed) : chance(seed) {}

  Chance chance;
  Clock clock;
  Fabric fabric{clock, chance};
};

/// A host with a disk, which runs one program at a time. Start and stop it from the test or from an
/// event of the clock, never from the program's own tasks.
class Machine {
 public:
  Machine(World& world, std::string host);
  Machine(const Machine&) = delete;
  Machine& operator=(const Machine&) = delete;
  ~Machine() { kill(); }

  [[nodiscard]] const std::string& host() const { return host_; }
  [[nodiscard]] Disk& disk() { return disk_; }
  [[nodiscard]] bool running() const { return program_ != nullptr; }
  /// These two last for one run of the program.
  [[nodiscard]] Loop& loop() { return loop_.value(); }
  [[nodiscard]] Network& network() { return network_.value(); }

  /// Powers on, and constructs `Program(*this, args...)`, which lasts until the machine stops.
  template <typename Program, typename... Args>
  Program& start(Args&&... args) {
    boot();
    auto program = std::make_shared<Program>(*this, std::forward<Args>(args)...);
    program_ = program;
    return *program;
  }

  /// Its kernel stands still too, as when a hypervisor gives it no CPU.
  void stall(Duration duration) {
    loop().pause(duration);
    world_.fabric.stall(host_, world_.clock.now() + duration);
  }
  /// As SIGKILL: links close, and unsynced writes stay in the cache.
  void kill();
  /// Links go quiet, and unsynced writes are torn or lost.
  void cut_power();
  /// Does either once the disk has taken `changes` more calls, which may be in mid-job.
  void crash_during_io(std::uint64_t changes, bool power_cut);

  void set_job_latency(Latency latency) { job_latency_ = latency; }
  /// The disk writes so many bytes a second, for one job after another. 0 is no limit.
  void set_disk_speed(std::uint64_t bytes_per_s) { disk_bytes_per_s_ = bytes_per_s; }
  /// A job takes this much longer for each of its syncs, and for each 256 KiB that it writes.
  void set_disk_stall(Duration stall) { disk_stall_ = stall; }

 private:
  void boot();
  [[nodiscard]] Duration queue_writes();

  World& world_;
  std::string host_;
  Disk disk_;
  Latency job_latency_{100us, 1ms};
  std::uint64_t disk_bytes_per_s_ = 0;
  Duration disk_stall_{};
  std::uint64_t bytes_queued_ = 0;
  std::uint64_t syncs_queued_ = 0;
  Instant disk_busy_until_;
  std::optional<Loop> loop_;
  std::optional<Network> network_;
  std::shared_ptr<void> program_;
  Lifetime run_;
};

}  // namespace perdure::sim
