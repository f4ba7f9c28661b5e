#include "net/cipher.h"

#include <intel-ipsec-mb.h>
#include <openssl/core_names.h>
#include <openssl/crypto.h>
#include <openssl/kdf.h>
#include <openssl/params.h>

#include <algorithm>
#include <memory>

#include "base/invariant.h"

namespace perdure::net {
namespace {

/// Finding the algorithms costs more than running them, so each thread does that once.
EVP_KDF_CTX* label_expander() {
  thread_local const std::unique_ptr<EVP_KDF_CTX, void (*)(EVP_KDF_CTX*)> expander(
      [] {
        EVP_KDF* kdf = EVP_KDF_fetch(nullptr, OSSL_KDF_NAME_TLS1_3_KDF, nullptr);
        EVP_KDF_CTX* context = EVP_KDF_CTX_new(kdf);
        EVP_KDF_free(kdf);
        int mode = EVP_KDF_HKDF_MODE_EXPAND_ONLY;
        std::string digest = "SHA256";
        std::string prefix = "tls13 ";
        const std::array settings{
            OSSL_PARAM_construct_int(OSSL_KDF_PARAM_MODE, &mode),
            OSSL_PARAM_construct_utf8_string(OSSL_KDF_PARAM_DIGEST, digest.data(), 0),
            OSSL_PARAM_construct_octet_string(OSSL_KDF_PARAM_PREFIX, prefix.data(), prefix.size()),
            OSSL_PARAM_construct_end()};
        INVARIANT(context != nullptr && EVP_KDF_CTX_set_params(context, settings.data()) == 1);
        return context;
      }(),
      EVP_KDF_CTX_free);
  return expander.get();
}

void expand_label(std::string_view secret, std::string_view label, std::span<unsigned char> out) {
  const auto bytes = [](const char* name, std::string_view value) {
    return OSSL_PARAM_construct_octet_string(name, const_cast<char*>(value.data()), value.size());
  };
  const std::array inputs{bytes(OSSL_KDF_PARAM_KEY, secret), bytes(OSSL_KDF_PARAM_LABEL, label),
                          OSSL_PARAM_construct_end()};
  INVARIANT(EVP_KDF_derive(label_expander(), out.data(), out.size(), inputs.data()) == 1);
}

/// The fastest of the library's routines that this CPU can run. OpenSSL's take two to three times
/// as long.
struct Routines {
  Routines() {
    const std::unique_ptr<IMB_MGR, void (*)(IMB_MGR*)> manager(alloc_mb_mgr(0), free_mb_mgr);
    INVARIANT(manager && check_cipher());
    init_mb_mgr_auto(manager.get(), nullptr);
    INVARIANT(imb_get_errno(manager.get()) == 0);
    expand = manager->gcm128_pre;
    encrypt = manager->gcm128_enc;
    decrypt = manager->gcm128_dec;
  }

  aes_gcm_pre_t expand = nullptr;
  aes_gcm_enc_dec_t encrypt = nullptr;
  aes_gcm_enc_dec_t decrypt = nullptr;
};

enum class Way : std::uint8_t { seal, open };

void transform(const TrafficKey& key, Way way, std::uint64_t number, std::string_view header,
               std::string_view body, char* out, char* tag) {
  static const Routines routines;
  INVARIANT(body.size() >= TrafficKey::tag_bytes);
  auto nonce = key.iv;
  for (auto byte = nonce.rbegin(); number != 0; ++byte, number >>= 8) *byte ^= number & 0xFF;
  alignas(64) gcm_key_data expanded;
  gcm_context_data scratch;
  routines.expand(key.key.data(), &expanded);
  (way == Way::seal ? routines.encrypt : routines.decrypt)(
      &expanded, &scratch, reinterpret_cast<std::uint8_t*>(out),
      reinterpret_cast<const std::uint8_t*>(body.data()), body.size() - TrafficKey::tag_bytes,
      nonce.data(), reinterpret_cast<const std::uint8_t*>(header.data()), header.size(),
      reinterpret_cast<std::uint8_t*>(tag), TrafficKey::tag_bytes);
}

}  // namespace

Result<> check_cipher() {
  if (__builtin_cpu_supports("aes") && __builtin_cpu_supports("pclmul")) return {};
  return fail(ENOTSUP, "this CPU lacks AES-NI; on a virtual machine, choose a CPU model with it");
}

TrafficKey TrafficKey::from_secret(std::string_view secret) {
  TrafficKey made;
  INVARIANT(secret.size() == made.secret.size());
  std::ranges::copy(secret, made.secret.begin());
  expand_label(secret, "key", made.key);
  expand_label(secret, "iv", made.iv);
  return made;
}

TrafficKey TrafficKey::next() const {
  decltype(secret) later{};
  expand_label({reinterpret_cast<const char*>(secret.data()), secret.size()}, "traffic upd", later);
  return from_secret({reinterpret_cast<const char*>(later.data()), later.size()});
}

void TrafficKey::seal(std::uint64_t number, std::string_view header, std::span<char> body) const {
  transform(*this, Way::seal, number, header, {body.data(), body.size()}, body.data(),
            body.last(tag_bytes).data());
}

bool TrafficKey::open(std::uint64_t number, std::string_view header, std::string_view body,
                      char* text) const {
  std::array<char, tag_bytes> tag{};
  transform(*this, Way::open, number, header, body, text, tag.data());
  return CRYPTO_memcmp(tag.data(), &body[body.size() - tag_bytes], tag_bytes) == 0;
}

}  // namespace perdure::net
