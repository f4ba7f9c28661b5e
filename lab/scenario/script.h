#pragma once

#include "lab/scenario/layout.h"

namespace perdure::lab {

/// One step with its victims chosen, or the launch of a late server.
struct Cue {
  double at_s = 0;
  Action action = Action::power_on;
  /// Whole machines of Script::layout, except in late launches and steps that strike processes.
  Parts victims;
  /// A power_on that only launches a server which an earlier one held back.
  bool is_late_launch = false;
  /// Among the victims. For power_on, the late servers. For step_clock, those that step backwards.
  /// For mend_disk, those that stay stopped.
  Parts exceptions;
  /// For cut_off and reconnect: every island that there is afterwards.
  std::vector<Parts> islands;
  /// For cut_between: those that are to lose each other.
  std::vector<Parts> sides;
  /// For the steps that flip bits: which ones.
  std::uint64_t seed = 0;
  /// For an upgrade: of the processes, how many are in a batch.
  double share = 0.1;
  Severity severity;
};

/// All that a run will do to its machines, drawn from the seed before anything starts.
struct Script {
  Layout layout;
  /// In order of time.
  std::vector<Cue> cues;
  /// Undoes what the cues leave off, paused, cut off, stopped, ailing or slow. Its times mean
  /// nothing.
  std::vector<Cue> finale;

  [[nodiscard]] Parts victims_of(Action action) const;
  [[nodiscard]] bool restarts_the_site() const;
};

Script write_script(const Plan& plan);

/// If so, etcd-0 and coordinator-0 must be made to lead before the first step.
bool aims_at_leaders(const Scenario& scenario);

/// Whether the time to resume runs from the first cue, and not from the last: racks lose their
/// power, and all that follows is its return, or else the loss of their disks.
bool is_rack_loss(const Scenario& scenario);

}  // namespace perdure::lab
