#pragma once

#include <openssl/types.h>

#include <memory>
#include <optional>
#include <string>

#include "base/time.h"
#include "net/key_schedule.h"

namespace perdure::net {

/// An ephemeral X25519 key pair, on OpenSSL. Destroying it erases the private half.
class KeyShare {
 public:
  static constexpr std::size_t public_bytes = 32;

  KeyShare();
  KeyShare(const KeyShare&) = delete;
  KeyShare& operator=(const KeyShare&) = delete;
  ~KeyShare();

  [[nodiscard]] const std::string& public_half() const { return public_half_; }
  /// Nothing if the peer's half is malformed, or would make the secret zero.
  [[nodiscard]] std::optional<Digest> agree(std::string_view peers_half) const;

 private:
  EVP_PKEY_CTX* exchange_ = nullptr;
  /// It is given each peer's half in turn.
  EVP_PKEY* peer_ = nullptr;
  std::string public_half_;
};

/// Gives one thread's handshakes their key shares. Making one is half of a handshake's arithmetic,
/// so handshakes that overlap use the same one, as RFC 8446 allows: their nonces still give each
/// its own keys. Only handshakes hold a share, so it is erased when the last of them ends.
class KeyShares {
 public:
  /// No further handshake gets one that is this old.
  static constexpr Duration age_max = 1s;

  [[nodiscard]] std::shared_ptr<const KeyShare> take(Instant now);

 private:
  std::weak_ptr<const KeyShare> latest_;
  Instant made_at_;
};

}  // namespace perdure::net
