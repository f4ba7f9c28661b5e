#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>

// A frame is a checksum of its payload (8 bytes), the payload's length and a flag (4), a checksum
// of those (4) and the payload, padded to whole sectors so that a torn write spoils no earlier
// frame. Both checksums cover a salt and the frame's offset, so neither a stale frame nor a payload
// that imitates one is taken for a frame.
//
// A *blank* is a sector that says, under the same salt, that no frame has been written there. When
// a frame's first sector is written, each of its other sectors is durable already or is a durable
// blank, and so is the sector after it. A disk writes a sector whole or not at all. So a log ends
// with a blank, or with a frame that still has a blank in it, which is *torn*. Any other end is
// damage.
//
// Blanks double what is written. So the first frame of a reused file may list a sum of each *stale*
// sector that the last use left there, and a sector that still has that sum counts as a blank.
// Within a frame that holds only if the frame says so, which it does unless one of its own sectors
// has the sum of the one that it replaces.
namespace perdure::store {

inline constexpr std::size_t sector_bytes = 512;

[[nodiscard]] std::size_t frame_bytes(std::size_t payload_bytes);

/// One for each sector, from the start of a file.
using SectorSums = std::span<const std::uint32_t>;
[[nodiscard]] std::uint32_t sum_of_sector(std::string_view sector);
/// Whether a frame at `offset` would have a sector that could be taken for the stale one.
[[nodiscard]] bool repeats_stale_sector(std::string_view payload, std::uint64_t offset,
                                        SectorSums stale);

/// `out` has `frame_bytes` of zeros.
void write_frame(char* out, std::string_view payload, std::uint64_t salt, std::uint64_t offset,
                 bool is_over_stale = false);
[[nodiscard]] std::string make_frame(std::string_view payload, std::uint64_t salt,
                                     std::uint64_t offset);

/// The payload of the frame at `offset` in `file`, if a sound one is there.
[[nodiscard]] std::optional<std::string_view> read_frame(std::string_view file, std::uint64_t salt,
                                                         std::uint64_t offset);

/// Whether a frame began at `offset`, though its payload or one bit of its prefix is wrong.
[[nodiscard]] bool begins_frame(std::string_view file, std::uint64_t salt, std::uint64_t offset);

/// What lies at `offset` if its length is believed unchecked, for a file whose salt is lost.
[[nodiscard]] std::string_view guess_payload(std::string_view file, std::uint64_t offset);

/// `out` is whole sectors of zeros, which belong at `offset`.
void write_blanks(std::span<char> out, std::uint64_t salt, std::uint64_t offset);
[[nodiscard]] std::string make_blanks(std::uint64_t salt, std::uint64_t offset, std::uint64_t end);

/// Whether no write at `offset`, where there is no sound frame, can have been completed and
/// followed.
[[nodiscard]] bool is_end_of_frames(std::string_view file, std::uint64_t salt, std::uint64_t offset,
                                    SectorSums stale);
/// Whether some sector of that write is still a blank, so that it was never completed.
[[nodiscard]] bool is_unfinished(std::string_view file, std::uint64_t salt, std::uint64_t offset,
                                 SectorSums stale);

}  // namespace perdure::store
