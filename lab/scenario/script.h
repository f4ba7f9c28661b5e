#pragma once

#include "lab/scenario/layout.h"

namespace perdure::lab {

/// One step with its victims chosen, or the launch of a late server.
struct Cue {
  double at_s = 0;
  Action action = Action::power_on;
  /// Except for restart_servers and late launches, always whole machines of Script::layout.
  Parts victims;
  /// A power_on that only launches a server which an earlier one held back.
  bool is_late_launch = false;
  /// Among the victims. For power_on, the late servers. For step_clock, those that step backwards.
  Parts exceptions;
  /// For cut_off and reconnect: every island that there is afterwards.
  std::vector<Parts> islands;
};

/// All that a run will do to its machines, drawn from the seed before anything starts.
struct Script {
  Layout layout;
  /// In order of time.
  std::vector<Cue> cues;
  /// Undoes what the cues leave off, paused or cut off. Its times mean nothing.
  std::vector<Cue> finale;

  [[nodiscard]] Parts victims_of(Action action) const;
};

Script write_script(const Plan& plan);

/// Whether the time to resume runs from the first cue, and not from the last: racks lose their
/// power, and all that follows is its return.
bool is_rack_loss(const Scenario& scenario);

}  // namespace perdure::lab
