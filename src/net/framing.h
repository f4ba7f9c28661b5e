#pragma once

#include <bit>
#include <cstdint>
#include <cstring>
#include <optional>
#include <string_view>

#include "io/network.h"

/// On a stream, each message is a four-byte little-endian length and then its bytes. A length with
/// its top bit set marks a refusal, whose bytes are the reason, and ends the connection. The
/// next bit marks proofs of the keys that the sender holds or, with no bytes, a receipt as in
/// io::ProgressPace.
namespace perdure::net {

static_assert(std::endian::native == std::endian::little);
inline constexpr std::uint32_t refusal_bit = 1U << 31;
inline constexpr std::uint32_t proof_bit = 1U << 30;
inline constexpr std::uint32_t size_mask = proof_bit - 1;

/// How long the stream's first message is, with its header. 0 if that has not arrived.
[[nodiscard]] inline std::size_t framed_size(std::string_view stream) {
  std::uint32_t header = 0;
  if (stream.size() < sizeof header) return 0;
  std::memcpy(&header, stream.data(), sizeof header);
  return sizeof header + (header & size_mask);
}

/// Takes one message from the front of `stream`, if a whole one is there. A refusal is an error.
[[nodiscard]] inline Result<std::optional<std::string_view>> take_message(
    std::string_view& stream) {
  std::uint32_t header = 0;
  if (stream.size() < sizeof header) return std::nullopt;
  std::memcpy(&header, stream.data(), sizeof header);
  const std::size_t size = header & size_mask;
  if (size > io::message_bytes_max) return fail(EMSGSIZE, "a message is over the size limit");
  const std::string_view message = stream.substr(sizeof header, size);
  if (message.size() < size) return std::nullopt;
  if (header != size) {
    if ((header & refusal_bit) == 0) return std::nullopt;
    return fail(EPROTONOSUPPORT, "{}", message);
  }
  stream.remove_prefix(sizeof header + size);
  return message;
}

/// Where `take_message` has taken nothing: takes the proofs that are in its way, if they are whole.
[[nodiscard]] inline std::optional<std::string_view> take_proofs(std::string_view& stream) {
  const std::size_t size = framed_size(stream);
  if (size == 0 || size > stream.size()) return std::nullopt;
  return std::exchange(stream, stream.substr(size)).substr(0, size).substr(sizeof size_mask);
}

}  // namespace perdure::net
