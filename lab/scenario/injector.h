#pragma once

#include "lab/scenario/operator.h"
#include "lab/scenario/script.h"

namespace perdure::lab {

/// Carries out a script's cues, and writes each fault and each launch into the run's record.
class Injector {
 public:
  Injector(Rig& rig, Operator& site, const Layout& layout, Run& run)
      : rig_(rig), site_(site), layout_(layout), run_(run) {}

  /// Returns when the cue took effect. That is after whatever the lab had to get ready for it.
  /// `await_turn` is called in between, and may hold the cue back.
  Result<Time> perform(const Cue& cue, const AwaitTurn& await_turn = at_once);

 private:
  Result<Time> power_on(const Cue& cue, const Victims& machines, const AwaitTurn& await_turn);
  Result<Time> restart(const Cue& cue, const Operator::Launch& launch);
  Time restarted(const Cue& cue, Time began, const Operator::Launch& launch);
  /// For the nodes among these parts.
  [[nodiscard]] std::map<std::string, std::string> hosted_by(const Parts& parts) const;
  Result<Time> mend(const Cue& cue, const Victims& machines);
  Result<> corrupt(const Cue& cue, int machine);
  Result<> change_speed(const Cue& cue, const Victims& machines);
  void record_long_stops(int machine);
  Result<> on_each(const Victims& machines, Result<> (Machine::*work)());
  Time start(const Operator::Launch& launch, const Parts& parts);
  Result<Instant> isolate(const Cue& cue);
  Result<> replace_disk(Action action, int machine);

  /// Leaves the fault open, unless `end` is given.
  Time begin_fault(Action kind, const Victims& machines, Time start, Time end = never);
  Time end_faults(Action kind, const Victims& machines, Time end);

  Rig& rig_;
  Operator& site_;
  const Layout& layout_;
  Run& run_;
  /// For FaultRecord::hosted: as it was just before the cue under way.
  std::map<std::string, std::string> hosted_;
};

}  // namespace perdure::lab
