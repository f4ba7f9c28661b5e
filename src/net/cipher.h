#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <string_view>

#include "base/result.h"

namespace perdure::net {

/// Fails if this CPU cannot run it.
Result<> check_cipher();

/// The key of one direction of a link, for AES-128-GCM with the nonces of section 5.3 of RFC 8446.
/// It is expanded afresh for each record, which spares an idle link a kilobyte each way.
struct TrafficKey {
  static constexpr std::size_t tag_bytes = 16;

  /// As in section 7.3.
  [[nodiscard]] static TrafficKey from_secret(std::string_view secret);
  /// The one after a key update, as in section 7.2.
  [[nodiscard]] TrafficKey next() const;

  /// `body` is the text, which is encrypted in place, and then room for the tag. `header` stays in
  /// the clear. A key must never seal two records under one number.
  void seal(std::uint64_t number, std::string_view header, std::span<char> body) const;
  /// False, with `text` spoilt, unless the record was sealed just so.
  [[nodiscard]] bool open(std::uint64_t number, std::string_view header, std::string_view body,
                          char* text) const;

  std::array<unsigned char, 16> key{};
  std::array<unsigned char, 12> iv{};
  std::array<unsigned char, 32> secret{};
};

}  // namespace perdure::net
