#include "process/checkpoint/burst_watch.h"

#include <utility>

namespace perdure::process {
namespace {

/// A burst is at least this part of the CPU time between two checkpoints.
constexpr int burst_divisor = 8;
/// A burst is seen up to about so long after it has ended.
constexpr Duration look_gap = 300ms;
/// A move shortens one interval by at most this part of it.
constexpr int move_divisor = 4;

}  // namespace

void BurstWatch::look(Instant now, Duration cpu_time) {
  if (cpu_time - std::exchange(cpu_when_seen_, cpu_time) > burst_min_) burst_ = now;
}

std::optional<Instant> BurstWatch::on_checkpoint(Instant now, Duration cpu_time) {
  look(now, cpu_time);
  burst_min_ = (cpu_time - std::exchange(cpu_when_saved_, cpu_time)) / burst_divisor;
  const std::optional<Instant> burst = std::exchange(burst_, std::nullopt);
  const std::optional<Instant> before = std::exchange(last_burst_, burst);
  if (!burst || !before || std::chrono::abs(*burst - *before - interval_) > look_gap) return {};
  const Duration lead = now - *burst;
  return lead > look_gap / 2 && lead <= interval_ / move_divisor ? burst : std::nullopt;
}

}  // namespace perdure::process
