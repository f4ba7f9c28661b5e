#pragma once

#include "base/time.h"
#include "coordinator/notes.pb.h"

namespace perdure::coordinator {

/// Between instants and the ages that Notes have.
struct Ages {
  Instant now;

  [[nodiscard]] std::int64_t of(Instant then) const { return (now - then) / 1ms; }
  [[nodiscard]] Instant instant(std::int64_t age_ms) const { return now - age_ms * 1ms; }
};

}  // namespace perdure::coordinator
