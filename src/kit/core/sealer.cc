#include "kit/core/sealer.h"

#include <openssl/core_names.h>
#include <openssl/crypto.h>
#include <openssl/evp.h>

#include <array>
#include <utility>

#include "base/invariant.h"

namespace perdure::kit {
namespace {

const unsigned char* as_bytes(const void* data) { return static_cast<const unsigned char*>(data); }

}  // namespace

Sealer::Sealer(const std::string& volume, const std::string& key)
    : volume_(VolumeId::parse(volume).value_or(VolumeId{})), mac_(nullptr, EVP_MAC_CTX_free) {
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

Mac Sealer::mac_of(const Object& object) {
  Known& known =
      known_[(object.id + (object.generation * 61) + (object.rights * 331ULL)) % known_.size()];
  if (known.mac && known.object == object) return *known.mac;
  const std::array<std::uint64_t, 3> fields{object.id, object.generation, object.rights};
  std::array<unsigned char, EVP_MAX_MD_SIZE> mac{};
  std::size_t size = 0;
  INVARIANT(EVP_MAC_init(mac_.get(), nullptr, 0, nullptr) == 1 &&
            EVP_MAC_update(mac_.get(), as_bytes(&volume_), sizeof volume_) == 1 &&
            EVP_MAC_update(mac_.get(), as_bytes(fields.data()), sizeof fields) == 1 &&
            EVP_MAC_final(mac_.get(), mac.data(), &size, mac.size()) == 1);
  known = {object, Mac::parse({reinterpret_cast<const char*>(mac.data()), sizeof(Mac)})};
  return *known.mac;
}

calls::Capability Sealer::seal(const Object& object) {
  calls::Capability capability;
  capability.set_volume(volume_.bytes());
  capability.set_object(object.id);
  capability.set_generation(object.generation);
  capability.set_rights(object.rights);
  capability.set_mac(mac_of(object).bytes());
  return capability;
}

bool Sealer::is_genuine(const Seal& seal) {
  if (seal.volume != volume_ || !seal.mac) return false;
  const Mac mac = mac_of(seal.object);
  return CRYPTO_memcmp(&*seal.mac, &mac, sizeof mac) == 0;
}

}  // namespace perdure::kit
