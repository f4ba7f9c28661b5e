#pragma once

#include <boost/container/flat_map.hpp>

#include "base/id.h"
#include "base/time.h"
#include "store/timing.h"

namespace perdure::store {

/// How quickly each node syncs what this node's shards wait for. It has no part in safety.
class AnswerTimes {
 public:
  void on_answer(NodeId node, Duration taken, bool is_late);
  void on_overdue(NodeId node) { nodes_[node].is_late = true; }
  /// Returns whether `is_slow` has changed for some node.
  bool tick(NodeId self);

  /// It was late with its last answer, or is with its next.
  [[nodiscard]] bool is_late(NodeId node) const;
  /// It has stayed far slower than another follower, and is not due for another trial.
  [[nodiscard]] bool is_slow(NodeId node) const;
  /// How long the quickest of several followers has lately taken, or zero. If even that is long,
  /// the cause is this node or its link.
  [[nodiscard]] Duration quickest() const { return quickest_; }

 private:
  struct Record {
    bool is_late = false;
    /// In the present window.
    int answers = 0;
    Duration taken{};
    /// The same, with long answers at their full length.
    Duration taken_in_full{};
    /// The windows in a row in which it was slow.
    int strikes = 0;
    /// For how much longer it counts as slow.
    Ticks rest = 0;
  };

  void find_quickest(NodeId self);

  boost::container::flat_map<NodeId, Record> nodes_;
  Ticks ticks_ = 0;
  Duration quickest_{};
  Ticks quickest_at_ = 0;
};

}  // namespace perdure::store
