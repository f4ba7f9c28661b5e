#pragma once

#include <array>
#include <string_view>

// Section 7.1 of RFC 8446, with SHA-256. OpenSSL computes each hash and HMAC.

namespace perdure::net {

/// A secret or a hash. It is wiped when it goes.
class Digest {
 public:
  static constexpr std::size_t size = 32;

  Digest() = default;
  Digest(const Digest&) = default;
  Digest& operator=(const Digest&) = default;
  ~Digest();

  [[nodiscard]] unsigned char* data() { return bytes_.data(); }
  // NOLINTNEXTLINE(google-explicit-constructor)
  operator std::string_view() const { return {reinterpret_cast<const char*>(bytes_.data()), size}; }
  /// In constant time.
  [[nodiscard]] bool equals(std::string_view other) const;

 private:
  std::array<unsigned char, size> bytes_{};
};

[[nodiscard]] Digest sha256(std::string_view text);
/// This is HKDF-Extract too, with `key` as the salt.
[[nodiscard]] Digest hmac(std::string_view key, std::string_view text);
/// HKDF-Expand-Label. Only the first `length` bytes count.
[[nodiscard]] Digest expand_label(std::string_view secret, std::string_view label,
                                  std::string_view context = {}, std::size_t length = Digest::size);

}  // namespace perdure::net
