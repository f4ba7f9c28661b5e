#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

// A frame is a checksum of its payload (8 bytes), the payload's length (4), a checksum of that
// length (4) and the payload, padded to whole sectors so that a torn write spoils no earlier frame.
// Both checksums cover a salt and the frame's offset, so neither a stale frame nor a payload that
// imitates one is taken for a frame.
namespace perdure::store {

inline constexpr std::size_t sector_bytes = 512;

[[nodiscard]] std::size_t frame_bytes(std::size_t payload_bytes);

/// `out` has `frame_bytes` of zeros.
void write_frame(char* out, std::string_view payload, std::uint64_t salt, std::uint64_t offset);
[[nodiscard]] std::string make_frame(std::string_view payload, std::uint64_t salt,
                                     std::uint64_t offset);

/// The payload of the frame at `offset` in `file`, if a sound one is there.
[[nodiscard]] std::optional<std::string_view> read_frame(std::string_view file, std::uint64_t salt,
                                                         std::uint64_t offset);

}  // namespace perdure::store
