#include "sim/machine.h"

#include "base/invariant.h"

namespace perdure::sim {

Machine::Machine(World& world, std::string host)
    : world_(world), host_(std::move(host)), disk_(world.chance) {}

void Machine::boot() {
  INVARIANT(!running());
  world_.fabric.set_power(host_, true);
  network_.emplace(world_.fabric, loop_.emplace(world_.clock, world_.chance, job_latency_), host_);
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
