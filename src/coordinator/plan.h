#pragma once

#include <set>

#include "control/store.h"
#include "coordinator/plan.pb.h"
#include "store/exclusions.h"

namespace perdure::coordinator {

struct StoredPlan {
  ShardPlan plan;
  /// 0 if the control store has none.
  control::Revision revision;

  [[nodiscard]] bool exists() const { return revision != control::Revision{}; }
  [[nodiscard]] store::Exclusions exclusions() const;
  /// Takes `seen` if it is later than the plan's, and gives lists from release 0.1.0 a version.
  /// Says if the plan changed.
  bool catch_up(const store::Exclusions& seen);
  /// A change of any list raises the version of the exclusions.
  [[nodiscard]] std::set<NodeId> retired() const;
  void set_retired(const std::set<NodeId>& nodes);
  [[nodiscard]] std::set<NodeId> drained() const;
  void set_drained(const std::set<NodeId>& nodes);
  [[nodiscard]] store::Quarantine quarantined() const;
  void set_quarantined(const store::Quarantine& nodes);
};

void read_plan(control::Store& control, control::Done<StoredPlan> done);
/// Says false if the plan has changed since it was read.
void write_plan(control::Store& control, StoredPlan stored, control::Done<bool> done);

}  // namespace perdure::coordinator
