#pragma once

// What the nodes' logs say. These are the runtime's claims: they explain, and judge no promise.

#include <nlohmann/json.hpp>

#include "lab/check/history/history.h"

namespace perdure::lab::check {

struct NodeEvent {
  enum class Kind : std::uint8_t { leads, serves, hands_over, silence, calls_spares };

  Kind kind = Kind::leads;
  Time time = 0;
  int machine = 0;
  /// The shard that it leads, or the server that it runs.
  std::string subject;
};

/// In order of time.
[[nodiscard]] std::vector<NodeEvent> node_events(const Evidence& evidence);

/// How many hand-overs, silences and calls for spares fell in `span` while no fault was in effect.
[[nodiscard]] nlohmann::ordered_json unrest_in(const Faults& faults,
                                               std::span<const NodeEvent> events, Span span);

}  // namespace perdure::lab::check
