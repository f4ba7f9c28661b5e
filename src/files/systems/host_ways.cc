#include "files/systems/host_ways.h"

#include <algorithm>
#include <ranges>

#include "host/lookup.h"

namespace perdure::files {
namespace {

/// Past this, a new name is judged by its times each time.
constexpr std::size_t steps_max = 4096;
constexpr int numbers_in_a_step = 5;

}  // namespace

std::vector<HostChange> HostWays::pass(const calls::Outcome& outcome, int first, bool follows_gap) {
  std::vector<HostChange> changes;
  const auto& numbers = outcome.numbers();
  for (int at = first + 1; at + numbers_in_a_step <= numbers.size(); at += numbers_in_a_step) {
    const host::Step found{numbers[at], numbers[at + 1], numbers[at + 2], numbers[at + 3],
                           numbers[at + 4]};
    const std::int64_t now_ns = numbers[first];
    const auto known = steps_.find(found.name);
    const bool is_known = known != steps_.end();
    SavedHostLocks::Step step;
    if (is_known && known->second.sign() == found.sign) {
      step = known->second;
    } else {
      step.set_name(found.name);
      step.set_sign(found.sign);
      step.set_renamed_ns(found.renamed_ns);
      // Work within a folder hides its rename, so a new one may have come at any earlier time.
      if (is_known || (follows_gap && found.born_ns != host::Step::link)) {
        if (is_known) step.set_earliest_ns(std::min(known->second.seen_ns(), found.there_by_ns));
        step.set_latest_ns(found.there_by_ns);
        step.set_born_ns(found.born_ns);
      }
    }
    changes.push_back(HostChange::at(Duration(step.renamed_ns())));
    changes.push_back({step.earliest_ns(), step.latest_ns(), step.born_ns(),
                       /*is_doubt=*/step.earliest_ns() == 0});
    step.set_seen_ns(now_ns);
    // Another thread may have had a later answer.
    if (is_known ? known->second.seen_ns() <= now_ns : steps_.size() < steps_max)
      steps_[found.name] = std::move(step);
  }
  return changes;
}

void HostWays::save(SavedHostLocks& saved) const {
  for (const auto& step : std::views::values(steps_)) *saved.add_steps() = step;
}

void HostWays::restore(const SavedHostLocks& saved) {
  for (const auto& step : saved.steps()) steps_[step.name()] = step;
}

}  // namespace perdure::files
