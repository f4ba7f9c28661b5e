#include "kit/core/sealer.h"

#include <openssl/core_names.h>
#include <openssl/crypto.h>
#include <openssl/evp.h>

#include <array>
#include <utility>

#include "base/invariant.h"

namespace perdure::kit {
namespace {

constexpr std::size_t mac_bytes = 16;

const unsigned char* as_bytes(const void* data) { return static_cast<const unsigned char*>(data); }

}  // namespace

Sealer::Sealer(std::string volume, const std::string& key)
    : volume_(std::move(volume)), mac_(nullptr, EVP_MAC_CTX_free) {
  EVP_MAC* hmac = EVP_MAC_fetch(nullptr, OSSL_MAC_NAME_HMAC, nullptr);
  INVARIANT(hmac != nullptr);
  mac_.reset(EVP_MAC_CTX_new(hmac));
  EVP_MAC_free(hmac);
  std::string digest = "SHA256";
  const std::array parameters{
      OSSL_PARAM_construct_utf8_string(OSSL_MAC_PARAM_DIGEST, digest.data(), 0),
      OSSL_PARAM_construct_end()};
  INVARIANT(EVP_MAC_init(mac_.get(), as_bytes(key.data()), key.size(), parameters.data()) == 1);
}

std::string Sealer::mac_of(const Object& object) {
  const std::array<std::uint64_t, 3> fields{object.id, object.generation, object.rights};
  std::array<unsigned char, EVP_MAX_MD_SIZE> mac{};
  std::size_t size = 0;
  INVARIANT(EVP_MAC_init(mac_.get(), nullptr, 0, nullptr) == 1 &&
            EVP_MAC_update(mac_.get(), as_bytes(volume_.data()), volume_.size()) == 1 &&
            EVP_MAC_update(mac_.get(), as_bytes(fields.data()), sizeof fields) == 1 &&
            EVP_MAC_final(mac_.get(), mac.data(), &size, mac.size()) == 1);
  return {mac.begin(), mac.begin() + mac_bytes};
}

calls::Capability Sealer::seal(const Object& object) {
  calls::Capability capability;
  capability.set_volume(volume_);
  capability.set_object(object.id);
  capability.set_generation(object.generation);
  capability.set_rights(object.rights);
  capability.set_mac(mac_of(object));
  return capability;
}

std::optional<Object> Sealer::open(const calls::Capability& capability) {
  const Object object{capability.object(), capability.generation(), capability.rights()};
  if (capability.volume() != volume_ || capability.mac().size() != mac_bytes ||
      CRYPTO_memcmp(capability.mac().data(), mac_of(object).data(), mac_bytes) != 0) {
    return std::nullopt;
  }
  return object;
}

}  // namespace perdure::kit
