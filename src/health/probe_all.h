#pragma once

#include <span>
#include <string>
#include <vector>

#include "base/file.h"
#include "health/probe.h"

namespace perdure::health {

struct ProbeTarget {
  std::string part;
  io::Address address;
};

/// Asks each once, on a loop of its own. It blocks, and is safe on any thread.
[[nodiscard]] std::vector<Result<metrics::Page>> probe_all(const Path& key_file,
                                                           std::span<const ProbeTarget> targets);

}  // namespace perdure::health
