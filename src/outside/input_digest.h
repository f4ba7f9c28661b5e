#pragma once

#include <string>
#include <string_view>

namespace perdure::outside {

/// The digest of a standard input, from that of what went before, which is empty at its start. It
/// does not depend on where the pieces were cut. It is a CRC-32C, so no defence against forgery.
[[nodiscard]] std::string extend_digest(std::string_view before, std::string_view bytes);

}  // namespace perdure::outside
