#pragma once

#include <string>
#include <vector>

namespace perdure::guest {

struct HostCheck {
  /// What Perdure needs, such as "dirty-page tracking".
  std::string check;
  bool ok = false;
  /// Empty if `ok`. Otherwise what went wrong, and the way out.
  std::string remedy;
};

/// Whether this kernel and CPU can run programs, found by starting a stub and trying each feature
/// on it. The list ends at the first that fails. Takes a few milliseconds.
[[nodiscard]] std::vector<HostCheck> check_host();
/// The features that Perdure can do without. The remedy of one that is missing states the price.
[[nodiscard]] std::vector<HostCheck> check_optional_features();

}  // namespace perdure::guest
