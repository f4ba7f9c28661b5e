#pragma once

#include <optional>
#include <string>

// etcd's database does not notice a changed bit, so each value is stored behind a
// checksum of itself and its key.

namespace perdure::control {

[[nodiscard]] std::string seal(std::string_view key, std::string_view value);

/// Nothing if it is damaged. A value of release 0.3.0 or earlier has no checksum, and is believed.
[[nodiscard]] std::optional<std::string> unseal(std::string_view key, std::string_view stored);

}  // namespace perdure::control
