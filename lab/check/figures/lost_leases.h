#pragma once

#include <vector>

#include "lab/check/history/history.h"

namespace perdure::lab::check {

/// A lease that ended although its holder neither released it nor let it lapse on purpose.
struct LostLease {
  enum class Holder : std::uint8_t {
    /// It started a renewal within the term, or was refused within it.
    timely,
    /// Its renewal was due within the term, but it started that later. It did not run, or the
    /// handle's earlier calls had not ended.
    held_up,
    /// No renewal was due within the term, as when the process was down.
    late,
  };

  Holder holder = Holder::late;
  /// Its grant or its last renewal, from whose start the term is counted.
  const Call* renewed = nullptr;
  /// The first call that was refused.
  const Call* refused = nullptr;
};

/// In order of refusal. Time for which the server was down does not count toward a term.
[[nodiscard]] std::vector<LostLease> lost_leases(const History& history);

}  // namespace perdure::lab::check
