#include "control/etcd/seal.h"

#include <array>
#include <bit>

#include "base/hash.h"

namespace perdure::control {
namespace {

/// Values are protobuf messages. This is the tag of a fixed64 field 2047, which none of them has.
constexpr std::string_view tag = "\xf9\x7f";
constexpr std::size_t checksum_bytes = 8;
constexpr std::size_t header_bytes = tag.size() + checksum_bytes;

std::string checksum(std::string_view key, std::string_view value) {
  const auto bytes = std::bit_cast<std::array<char, checksum_bytes>>(hash64(value, hash64(key)));
  return {bytes.begin(), bytes.end()};
}

}  // namespace

std::string seal(std::string_view key, std::string_view value) {
  return std::string(tag).append(checksum(key, value)).append(value);
}

std::optional<std::string> unseal(std::string_view key, std::string_view stored) {
  // The checksum comes first, so that damage to the tag does not make an old value of it.
  if (stored.size() >= header_bytes) {
    const std::string_view value = stored.substr(header_bytes);
    if (stored.substr(tag.size(), checksum_bytes) == checksum(key, value))
      return std::string(value);
  }
  if (stored.starts_with(tag)) return std::nullopt;
  return std::string(stored);
}

}  // namespace perdure::control
