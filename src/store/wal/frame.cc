#include "store/wal/frame.h"

#include <algorithm>
#include <array>
#include <cstring>

#include "base/bulk_hash.h"
#include "base/hash.h"
#include "base/invariant.h"

namespace perdure::store {
namespace {

struct Prefix {
  std::uint64_t payload_checksum;
  std::uint32_t length : 31;
  std::uint32_t is_over_stale : 1;
  std::uint32_t length_checksum;
};

std::uint32_t checksum_of_length(std::uint32_t length, bool is_over_stale, std::uint64_t seed) {
  return static_cast<std::uint32_t>(hash64(length | (is_over_stale ? 1U << 31 : 0), seed));
}

/// Empty unless its length is sound. A blank's is 0.
std::optional<Prefix> read_prefix(std::string_view file, std::uint64_t salt, std::uint64_t offset) {
  Prefix prefix{};
  if (offset + sizeof prefix > file.size()) return std::nullopt;
  std::memcpy(&prefix, file.data() + offset, sizeof prefix);
  const bool is_sound =
      prefix.length_checksum ==
      checksum_of_length(prefix.length, prefix.is_over_stale != 0, hash64(offset, salt));
  return is_sound ? std::optional(prefix) : std::nullopt;
}

bool is_blank(std::string_view file, std::uint64_t salt, std::uint64_t offset, SectorSums stale) {
  if (const auto prefix = read_prefix(file, salt, offset)) return prefix->length == 0;
  return offset / sector_bytes < stale.size() && offset + sector_bytes <= file.size() &&
         sum_of_sector(file.substr(offset, sector_bytes)) == stale[offset / sector_bytes];
}

}  // namespace

std::uint32_t sum_of_sector(std::string_view sector) {
  return static_cast<std::uint32_t>(bulk_hash64(sector));
}

// The first sector is salted.
bool repeats_stale_sector(std::string_view payload, std::uint64_t offset, SectorSums stale) {
  std::size_t number = offset / sector_bytes + 1;
  for (std::size_t at = sector_bytes - sizeof(Prefix); at < payload.size() && number < stale.size();
       at += sector_bytes) {
    std::array<char, sector_bytes> sector{};
    payload.copy(sector.data(), sector.size(), at);
    if (sum_of_sector({sector.data(), sector.size()}) == stale[number++]) return true;
  }
  return false;
}

std::size_t frame_bytes(std::size_t payload_bytes) {
  return (sizeof(Prefix) + payload_bytes + sector_bytes - 1) / sector_bytes * sector_bytes;
}

void write_frame(char* out, std::string_view payload, std::uint64_t salt, std::uint64_t offset,
                 bool is_over_stale) {
  INVARIANT(!payload.empty() && payload.size() <= INT32_MAX);
  const std::uint64_t seed = hash64(offset, salt);
  const auto length = static_cast<std::uint32_t>(payload.size());
  const Prefix prefix{hash64(payload, seed), length, is_over_stale ? 1U : 0U,
                      checksum_of_length(length, is_over_stale, seed)};
  std::memcpy(out, &prefix, sizeof prefix);
  payload.copy(out + sizeof prefix, length);
}

std::string make_frame(std::string_view payload, std::uint64_t salt, std::uint64_t offset) {
  std::string frame(frame_bytes(payload.size()), '\0');
  write_frame(frame.data(), payload, salt, offset);
  return frame;
}

std::optional<std::string_view> read_frame(std::string_view file, std::uint64_t salt,
                                           std::uint64_t offset) {
  const std::optional<Prefix> prefix = read_prefix(file, salt, offset);
  if (!prefix || prefix->length == 0) return std::nullopt;
  const std::string_view payload = file.substr(offset + sizeof(Prefix), prefix->length);
  if (hash64(payload, hash64(offset, salt)) != prefix->payload_checksum) return std::nullopt;
  return payload;
}

bool begins_frame(std::string_view file, std::uint64_t salt, std::uint64_t offset) {
  if (const auto prefix = read_prefix(file, salt, offset)) return prefix->length > 0;
  Prefix prefix{};
  if (offset + sizeof prefix > file.size()) return false;
  std::memcpy(&prefix, file.data() + offset, sizeof prefix);
  const std::uint64_t seed = hash64(offset, salt);
  if (hash64(guess_payload(file, offset), seed) == prefix.payload_checksum) return true;
  for (int bit = 0; bit < 32; ++bit) {
    const std::uint32_t length = prefix.length ^ (bit < 31 ? 1U << bit : 0);
    if (length > 0 && checksum_of_length(length, false, seed) == prefix.length_checksum)
      return true;
  }
  return false;
}

std::string_view guess_payload(std::string_view file, std::uint64_t offset) {
  Prefix prefix{};
  if (offset + sizeof prefix > file.size()) return {};
  std::memcpy(&prefix, file.data() + offset, sizeof prefix);
  return file.substr(offset + sizeof prefix, prefix.length);
}

void write_blanks(std::span<char> out, std::uint64_t salt, std::uint64_t offset) {
  for (std::size_t at = 0; at < out.size(); at += sector_bytes) {
    const Prefix prefix{0, 0, 0, checksum_of_length(0, false, hash64(offset + at, salt))};
    std::memcpy(&out[at], &prefix, sizeof prefix);
  }
}

std::string make_blanks(std::uint64_t salt, std::uint64_t offset, std::uint64_t end) {
  std::string blanks(end - offset, '\0');
  write_blanks(blanks, salt, offset);
  return blanks;
}

bool is_end_of_frames(std::string_view file, std::uint64_t salt, std::uint64_t offset,
                      SectorSums stale) {
  const std::optional<Prefix> prefix = read_prefix(file, salt, offset);
  if (prefix && prefix->length > 0) offset += frame_bytes(prefix->length);
  return is_blank(file, salt, offset, stale);
}

bool is_unfinished(std::string_view file, std::uint64_t salt, std::uint64_t offset,
                   SectorSums stale) {
  if (is_blank(file, salt, offset, stale)) return true;
  const std::optional<Prefix> prefix = read_prefix(file, salt, offset);
  if (!prefix) return false;
  if (prefix->is_over_stale == 0) stale = {};
  const std::uint64_t end = std::min(offset + frame_bytes(prefix->length), file.size());
  for (std::uint64_t at = offset; at < end; at += sector_bytes) {
    if (is_blank(file, salt, at, stale)) return true;
  }
  return false;
}

}  // namespace perdure::store
