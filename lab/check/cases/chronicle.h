#pragma once

#include <optional>
#include <string>

#include "lab/check/figures/node_events.h"

namespace perdure::lab::check {

/// Something that went wrong, and whom it concerns.
struct Case {
  std::string title;
  std::optional<std::uint32_t> process = std::nullopt;
  const Call* call = nullptr;
  std::optional<trace::ServerId> server = std::nullopt;
  Span span;
};

/// All that the record has on it, in a few hundred lines at most.
[[nodiscard]] std::string chronicle(const History& history, std::span<const NodeEvent> events,
                                    const Case& subject);

}  // namespace perdure::lab::check
