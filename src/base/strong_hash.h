#pragma once

#include <cstdint>
#include <string_view>
#include <utility>

/// Hashes that stand for the bytes themselves, and so must not collide even for crafted input.
namespace perdure {

using Hash128 = std::pair<std::uint64_t, std::uint64_t>;

/// The start of the SHA-256, for names that others must be able to work out.
[[nodiscard]] Hash128 public_hash128(std::string_view bytes);

inline constexpr std::size_t hash_key_bytes = 16;
/// Several times quicker, and as safe against anyone who lacks the key.
[[nodiscard]] Hash128 keyed_hash128(std::string_view key, std::string_view bytes);
/// The same, under a key that is new at each run of this program.
[[nodiscard]] Hash128 private_hash128(std::string_view bytes);

}  // namespace perdure
