#pragma once

#include <map>
#include <set>

#include "base/id.h"
#include "store/admin.pb.h"

namespace perdure::store {

using Quarantine = std::map<NodeId, Ailment>;
using QuarantineField = google::protobuf::Map<std::uint64_t, Ailment>;

inline Quarantine quarantine_in(const QuarantineField& field) {
  Quarantine quarantine;
  for (const auto& [node, ailment] : field) quarantine.emplace(node, ailment);
  return quarantine;
}

inline QuarantineField field_of(const Quarantine& quarantine) {
  QuarantineField field;
  for (const auto& [node, ailment] : quarantine) field[node.value()] = ailment;
  return field;
}

/// What operators and the coordinator have decided about nodes. The control store has it, and every
/// node a copy. So if the control store is rolled back, the higher version tells that.
struct Exclusions {
  /// Rises with each change. It is 0 for what release 0.1.0 left.
  std::uint64_t version = 0;
  /// They are to own no shard.
  std::set<NodeId> drained;
  /// They are to hold nothing.
  std::set<NodeId> retired;
  /// They are treated as drained, and their replicas move to other nodes if they can.
  Quarantine quarantined;

  friend bool operator==(const Exclusions&, const Exclusions&) = default;
};

}  // namespace perdure::store
