#include "node/watching/overload_watch.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "remote/words.h"

namespace perdure::node {
namespace {

constexpr Duration lateness_min = 5s;
/// A burst of starts or a large checkpoint may use all of a sound disk for a while.
constexpr Duration saturation_allowed = 10s;
/// So that a node at its limit gives one event, and not one for each round of checkpoints.
constexpr Duration calm_needed = 10s;

std::string describe(const OverloadWatch::Sample& sample) {
  const std::string disk = "its disk cannot keep up";
  if (sample.late == 0) return disk + ", so checkpoints, starts and catching up wait for it";
  return fmt::format("{} process{} had no checkpoint for up to {}: {}", sample.late,
                     sample.late == 1 ? " has" : "es have", remote::in_words(sample.age_max),
                     sample.disk_is_saturated
                         ? disk
                         : "its CPUs, its links or another replica's disk cannot keep up");
}

}  // namespace

void OverloadWatch::Sample::add(Duration age, Duration interval, Duration with_room) {
  age_max = std::max(age_max, age);
  const Duration excess = std::min(age, with_room) - interval;
  const Duration allowed = std::max(interval, lateness_min);
  if (excess > allowed) ++late;
}

void OverloadWatch::look(Instant now, const Sample& sample) {
  saturated_since_ =
      sample.disk_is_saturated ? saturated_since_.value_or(now) : std::optional<Instant>();
  if (sample.late > 0 || now - saturated_since_.value_or(now) >= saturation_allowed) {
    last_seen_ = now;
    if (!std::exchange(reason_, describe(sample)).empty()) return;
    began_ = now;
    note_("overloaded", reason_);
  } else if (!reason_.empty() && now - last_seen_ >= calm_needed) {
    reason_.clear();
    note_("overload-over", "it keeps up again, after " + remote::in_words(last_seen_ - began_));
  }
}

}  // namespace perdure::node
