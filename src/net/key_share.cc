#include "net/key_share.h"

#include <openssl/err.h>
#include <openssl/evp.h>

#include "base/invariant.h"

namespace perdure::net {

KeyShare::KeyShare() : public_half_(public_bytes, '\0') {
  EVP_PKEY* pair = EVP_PKEY_Q_keygen(nullptr, nullptr, "X25519");
  auto* const half = reinterpret_cast<unsigned char*>(public_half_.data());
  std::size_t size = public_bytes;
  INVARIANT(pair != nullptr && EVP_PKEY_get_raw_public_key(pair, half, &size) == 1);
  exchange_ = EVP_PKEY_CTX_new_from_pkey(nullptr, pair, nullptr);
  peer_ = EVP_PKEY_new();
  INVARIANT(exchange_ != nullptr && EVP_PKEY_derive_init(exchange_) == 1 && peer_ != nullptr &&
            EVP_PKEY_copy_parameters(peer_, pair) == 1);
  EVP_PKEY_free(pair);
}

KeyShare::~KeyShare() {
  EVP_PKEY_CTX_free(exchange_);
  EVP_PKEY_free(peer_);
}

std::optional<Digest> KeyShare::agree(std::string_view peers_half) const {
  const auto* half = reinterpret_cast<const unsigned char*>(peers_half.data());
  Digest secret;
  std::size_t size = Digest::size;
  // Any 32 bytes are a valid half, so there is nothing to check before the secret.
  if (EVP_PKEY_set1_encoded_public_key(peer_, half, peers_half.size()) == 1 &&
      EVP_PKEY_derive_set_peer_ex(exchange_, peer_, 0) == 1 &&
      EVP_PKEY_derive(exchange_, secret.data(), &size) == 1) {
    return secret;
  }
  ERR_clear_error();
  return std::nullopt;
}

std::shared_ptr<const KeyShare> KeyShares::take(Instant now) {
  std::shared_ptr<const KeyShare> share = latest_.lock();
  if (share && now < made_at_ + age_max) return share;
  latest_ = share = std::make_shared<const KeyShare>();
  made_at_ = now;
  return share;
}

}  // namespace perdure::net
