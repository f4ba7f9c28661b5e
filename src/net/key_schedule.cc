#include "net/key_schedule.h"

#include <openssl/core_names.h>
#include <openssl/crypto.h>
#include <openssl/evp.h>

#include <memory>
#include <string>

#include "base/invariant.h"

namespace perdure::net {
namespace {

const unsigned char* as_bytes(std::string_view text) {
  return reinterpret_cast<const unsigned char*>(text.data());
}

/// Finding an algorithm costs more than running it, so each thread does that once.
EVP_MAC_CTX* mac_context() {
  thread_local const std::unique_ptr<EVP_MAC_CTX, void (*)(EVP_MAC_CTX*)> context(
      [] {
        EVP_MAC* mac = EVP_MAC_fetch(nullptr, OSSL_MAC_NAME_HMAC, nullptr);
        EVP_MAC_CTX* made = EVP_MAC_CTX_new(mac);
        EVP_MAC_free(mac);
        std::string digest = "SHA256";
        const std::array settings{
            OSSL_PARAM_construct_utf8_string(OSSL_MAC_PARAM_DIGEST, digest.data(), 0),
            OSSL_PARAM_construct_end()};
        INVARIANT(made != nullptr && EVP_MAC_CTX_set_params(made, settings.data()) == 1);
        return made;
      }(),
      EVP_MAC_CTX_free);
  return context.get();
}

}  // namespace

Digest::~Digest() { OPENSSL_cleanse(bytes_.data(), size); }

bool Digest::equals(std::string_view other) const {
  return other.size() == size && CRYPTO_memcmp(bytes_.data(), other.data(), size) == 0;
}

Digest sha256(std::string_view text) {
  static const EVP_MD* const algorithm = EVP_MD_fetch(nullptr, "SHA256", nullptr);
  Digest hash;
  INVARIANT(EVP_Digest(text.data(), text.size(), hash.data(), nullptr, algorithm, nullptr) == 1);
  return hash;
}

Digest hmac(std::string_view key, std::string_view text) {
  EVP_MAC_CTX* const context = mac_context();
  Digest mac;
  std::size_t size = 0;
  // With no key, it would use the last one again.
  INVARIANT(!key.empty() && EVP_MAC_init(context, as_bytes(key), key.size(), nullptr) == 1 &&
            EVP_MAC_update(context, as_bytes(text), text.size()) == 1 &&
            EVP_MAC_final(context, mac.data(), &size, Digest::size) == 1);
  return mac;
}

Digest expand_label(std::string_view secret, std::string_view label, std::string_view context,
                    std::size_t length) {
  constexpr std::string_view prefix = "tls13 ";
  INVARIANT(length <= Digest::size);
  std::string info{'\0', static_cast<char>(length),
                   static_cast<char>(prefix.size() + label.size())};
  info.append(prefix).append(label).append(1, static_cast<char>(context.size())).append(context);
  // The number of the only block.
  return hmac(secret, info.append(1, '\1'));
}

}  // namespace perdure::net
