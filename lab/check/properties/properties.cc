#include "lab/check/properties/properties.h"

#include "lab/check/parallel.h"
#include "lab/check/replay/replay.h"

namespace perdure::lab::check {

void check_properties(const History& history, Findings& findings) {
  in_parallel(history.processes.size(), [&](std::size_t i) {
    for (const auto check :
         {check_journal, check_one_point_in_time, check_last_checkpoint, check_one_history,
          check_at_most_once, check_repeats, check_handles, check_order, check_no_silent_drop,
          check_reconnection, check_timeouts, check_upgrades}) {
      check(history, history.processes[i], findings);
    }
  });
  check_false_timeouts(history, findings);
  const ReadsByOpen reads = gather_reads(history);
  in_parallel(history.volumes.size(), [&](std::size_t i) {
    for (const auto check : {check_effects, check_incarnations, check_leases}) {
      check(history, history.volumes[i], findings);
    }
    replay(history.volumes[i], history.faults, reads, findings);
  });
}

}  // namespace perdure::lab::check
