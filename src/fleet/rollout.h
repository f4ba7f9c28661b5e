#pragma once

#include <cstdint>

#include "fleet/fleet.pb.h"

/// The rules by which the home shard changes a fleet's note. They do no I/O. `chance` is random.
namespace perdure::fleet {

[[nodiscard]] inline const Revision& present(const Fleet& fleet) {
  return *fleet.revisions().rbegin();
}

[[nodiscard]] inline bool is_rolling(const Fleet& fleet) {
  return !fleet.is_removed() &&
         (fleet.phase() == Fleet::FIRST || fleet.phase() == Fleet::SPREADING);
}

/// Null if it is not kept.
[[nodiscard]] const Revision* find_revision(const Fleet& fleet, std::uint64_t number);

/// Numbers it, makes it the present one, and drops the oldest. A rollout of its release begins,
/// unless one is under way or done. The latest proven release needs no first processes, nor does a
/// copy of one that was rolled out in full. If the fleet is being removed, a new one begins.
void add_revision(Fleet& fleet, Revision revision, std::uint64_t chance);

/// Has every shard look at its members again, and try again those whose upgrades have failed.
void renew(Fleet& fleet, std::uint64_t chance);

void scale(Fleet& fleet, std::uint32_t count);

/// Ends any rollout with no verdict, and has every member stop. Nothing takes that back.
void remove(Fleet& fleet);

/// The note may have gone back to before a plan that some shards have.
void doubt_reach(Fleet& fleet);

/// The latest earlier one that is proven, or else untried. Null if none.
[[nodiscard]] const Revision* last_good_revision(const Fleet& fleet);
/// The same undo has made the present revision, which has not failed. `number` is 0 for an undo
/// that names none.
[[nodiscard]] bool repeats_undo(const Fleet& fleet, std::uint64_t number);
/// For `add_revision`. It has the fleet's own count if that `is_scaled`.
[[nodiscard]] Revision copy_of(const Fleet& fleet, const Revision& earlier, bool is_chosen);

/// For a note of release 0.4.0, whose revisions have none.
void derive_trust(Fleet& fleet);

/// Takes the step that is due, given the sum of the slices' reports on the present plan.
void advance(Fleet& fleet, const Report& report, std::uint64_t chance);

}  // namespace perdure::fleet
