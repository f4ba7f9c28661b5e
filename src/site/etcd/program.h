#pragma once

#include <string>
#include <string_view>
#include <vector>

// How the `etcd` on the path is run, whichever release it is.

namespace perdure::site {

/// etcd takes any option from a variable, ETCD_CONFIG_FILE overrides all of ours, and members would
/// reach each other through a proxy that was meant for the web. It has little to do, and waking
/// a second thread for each step of it costs half as much again.
[[nodiscard]] std::vector<std::string> environment_for_etcd();

/// What `etcd --version` prints. Empty if it cannot be run.
[[nodiscard]] std::string ask_etcd_version();

/// The option with which that release accepts a peer's certificate from any source address. It was
/// experimental before 3.6, and 3.7 refuses the old name.
[[nodiscard]] std::string san_option_for(std::string_view version_text);

}  // namespace perdure::site
