#include "base/strong_hash.h"

#include <openssl/evp.h>
#include <openssl/sha.h>

#include <array>
#include <memory>

#include "base/invariant.h"
#include "base/random.h"

namespace perdure {
namespace {

const unsigned char* data_of(std::string_view bytes) {
  return reinterpret_cast<const unsigned char*>(bytes.data());
}

/// GMAC with one nonce. Two tags would give its key away, so only their hashes leave this class.
class KeyedHash {
 public:
  explicit KeyedHash(std::string_view key) {
    INVARIANT(key.size() == hash_key_bytes);
    INVARIANT(
        EVP_EncryptInit_ex(context_.get(), EVP_aes_128_gcm(), nullptr, data_of(key), nullptr));
  }

  Hash128 of(std::string_view bytes) {
    static constexpr std::array<unsigned char, 12> nonce{};
    std::array<char, 16> tag{};
    EVP_CIPHER_CTX* const context = context_.get();
    int size = 0;
    INVARIANT(std::in_range<int>(bytes.size()) &&
              EVP_EncryptInit_ex(context, nullptr, nullptr, nullptr, nonce.data()) &&
              EVP_EncryptUpdate(context, nullptr, &size, data_of(bytes), bytes.size()) &&
              EVP_EncryptFinal_ex(context, nullptr, &size) &&
              EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_GET_TAG, tag.size(), tag.data()));
    return public_hash128({tag.data(), tag.size()});
  }

 private:
  std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> context_{EVP_CIPHER_CTX_new(),
                                                                           EVP_CIPHER_CTX_free};
};

}  // namespace

Hash128 public_hash128(std::string_view bytes) {
  std::array<std::uint64_t, SHA256_DIGEST_LENGTH / sizeof(std::uint64_t)> digest{};
  INVARIANT(SHA256(data_of(bytes), bytes.size(), reinterpret_cast<unsigned char*>(digest.data())));
  return {digest[0], digest[1]};
}

Hash128 keyed_hash128(std::string_view key, std::string_view bytes) {
  return KeyedHash(key).of(bytes);
}

Hash128 private_hash128(std::string_view bytes) {
  static const std::string key = random_bytes(hash_key_bytes);
  thread_local KeyedHash hash(key);
  return hash.of(bytes);
}

}  // namespace perdure
