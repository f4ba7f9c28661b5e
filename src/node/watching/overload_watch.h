#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "base/time.h"

namespace perdure::node {

/// Judges whether a node keeps up with its checkpoints, and tells the operator when that changes.
class OverloadWatch {
 public:
  /// What one look at the node finds.
  struct Sample {
    /// Counts a process that has gone for `age` with work that no checkpoint holds.
    /// A wait for disk space is no overload, so only the last `with_room` of that can make it late.
    void add(Duration age, Duration interval, Duration with_room = Duration::max());

    Duration age_max{};
    /// Those whose age is over two intervals, and over one by at least 5 s.
    int late = 0;
    bool disk_is_saturated = false;
  };
  using Note = std::function<void(std::string_view kind, std::string_view text)>;

  explicit OverloadWatch(Note note) : note_(std::move(note)) {}

  /// Call it a few times a second.
  void look(Instant now, const Sample& sample);
  /// Why the node is overloaded, or was a few seconds ago. Empty while it keeps up.
  [[nodiscard]] const std::string& reason() const { return reason_; }

 private:
  Note note_;
  std::optional<Instant> saturated_since_;
  Instant began_;
  Instant last_seen_;
  std::string reason_;
};

}  // namespace perdure::node
