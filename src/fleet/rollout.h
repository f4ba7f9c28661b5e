#pragma once

#include <cstdint>

#include "fleet/fleet.pb.h"

/// The rules by which the home shard changes a fleet's note. They do no I/O. `chance` is random.
namespace perdure::fleet {

[[nodiscard]] inline const Revision& present(const Fleet& fleet) {
  return *fleet.revisions().rbegin();
}

[[nodiscard]] inline bool is_rolling(const Fleet& fleet) {
  return fleet.phase() == Fleet::FIRST || fleet.phase() == Fleet::SPREADING;
}

/// Numbers it, makes it the present one, and drops the oldest. A rollout of its release begins,
/// unless one is under way or done. The proven release needs no first processes, and a copy of one
/// that was rolled out in full becomes that.
void add_revision(Fleet& fleet, Revision revision, std::uint64_t chance);

/// Has the shards look at every member again, and try again those whose upgrades have failed.
void renew(Fleet& fleet, std::uint64_t chance);

void scale(Fleet& fleet, std::uint32_t count);

/// The latest earlier one that was rolled out in full, or else that did not fail. Null if none.
[[nodiscard]] const Revision* last_good_revision(const Fleet& fleet);
/// For `add_revision`. It has the fleet's own count if that `is_scaled`.
[[nodiscard]] Revision copy_of(const Fleet& fleet, const Revision& earlier);

/// Takes the step that is due, given the sum of the slices' reports on the present plan.
void advance(Fleet& fleet, const Report& report, std::uint64_t chance);

}  // namespace perdure::fleet
