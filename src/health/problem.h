#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>
#include <string_view>
#include <vector>

#include "metrics/page.h"

namespace perdure::health {

/// Something that is wrong with a site. docs/monitoring.md lists the kinds.
struct Problem {
  struct Cause {
    /// The part that has it, or empty if the site as a whole does.
    std::string part;
    std::string why;
  };

  /// Such as "server-down".
  std::string_view kind;
  /// Work has stopped, or data is at risk.
  bool is_urgent = false;
  /// Such as "2 servers down".
  std::string headline;
  /// At least one.
  std::vector<Cause> causes;
  /// What to do about it.
  std::string_view advice;

  /// The first few causes, a line each.
  [[nodiscard]] std::vector<std::string> details() const;
};

/// The worst first. A healthy site has none.
using Problems = std::vector<Problem>;

/// "1 node", or "2 nodes".
[[nodiscard]] std::string counted(double count, std::string_view noun);

/// For a terminal: a few lines for each.
[[nodiscard]] std::string text_of(const Problems& problems);
[[nodiscard]] nlohmann::ordered_json json_of(const Problems& problems);
/// Adds the gauges that the alert rules read.
void report(const Problems& problems, metrics::Page& page);

}  // namespace perdure::health
