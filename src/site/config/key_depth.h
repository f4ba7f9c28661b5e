#pragma once

#include <optional>
#include <string_view>

namespace perdure::site {

/// The parser of TOML limits the nesting of values, but recurses for each part of a dotted key.
inline constexpr std::size_t key_parts_max = 16;
inline constexpr std::string_view deep_key_complaint = "a key may have at most 16 dotted parts";

/// The first line of a TOML text that has a key with more parts. Call it before the parser.
[[nodiscard]] std::optional<std::size_t> line_of_deep_key(std::string_view text);

}  // namespace perdure::site
