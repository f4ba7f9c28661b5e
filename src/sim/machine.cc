#include "sim/machine.h"

#include "base/invariant.h"

namespace perdure::sim {

Machine::Machine(World& world, std::string host)
    : world_(world), host_(std::move(host)), disk_(world.chance) {}

void Machine::boot() {
  INVARIANT(!running());
  world_.fabric.set_power(host_, true);
  loop_.emplace(world_.clock, world_.chance, job_latency_, [this] { return queue_writes(); });
  network_.emplace(world_.fabric, *loop_, host_);
}

/// Returns how long the disk needs for what was written since the last call, and all before it.
Duration Machine::queue_writes() {
  const std::uint64_t bytes =
      disk_.bytes_written() - std::exchange(bytes_queued_, disk_.bytes_written());
  const std::uint64_t syncs = disk_.syncs() - std::exchange(syncs_queued_, disk_.syncs());
  const Duration stalls = disk_stall_ * static_cast<std::int64_t>(syncs + bytes / (256 << 10));
  if (bytes == 0 || disk_bytes_per_s_ == 0) return stalls;
  const Instant now = world_.clock.now();
  disk_busy_until_ =
      std::max(disk_busy_until_, now) + Duration(Duration(1s) * bytes / disk_bytes_per_s_);
  return disk_busy_until_ - now + stalls;
}

void Machine::kill() {
  program_.reset();
  loop_.reset();
  network_.reset();
  run_.renew();
  disk_.thaw();
}

void Machine::cut_power() {
  world_.fabric.set_power(host_, false);
  kill();
  disk_.lose_power();
}

void Machine::crash_during_io(std::uint64_t changes, bool power_cut) {
  disk_.freeze_after(changes, [this, power_cut] {
    world_.clock.after({}, run_.guard([this, power_cut] { power_cut ? cut_power() : kill(); }));
  });
}

}  // namespace perdure::sim
