#include "control/etcd/certificates.h"

#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include <memory>

#include "base/id.h"
#include "base/invariant.h"

namespace perdure::control {
namespace {

template <typename T, auto release>
using Owned = std::unique_ptr<T, decltype([](T* object) { release(object); })>;
using KeyPair = Owned<EVP_PKEY, EVP_PKEY_free>;
using Certificate = Owned<X509, X509_free>;

const unsigned char* as_bytes(const std::string& text) {
  return reinterpret_cast<const unsigned char*>(text.c_str());
}

KeyPair derive_pair(const net::Key& key, std::string_view purpose) {
  const std::string seed = key.derive(purpose);
  KeyPair pair(
      EVP_PKEY_new_raw_private_key(EVP_PKEY_ED25519, nullptr, as_bytes(seed), seed.size()));
  INVARIANT(pair);
  return pair;
}

void add_extension(X509* certificate, int kind, const std::string& value) {
  const Owned<X509_EXTENSION, X509_EXTENSION_free> extension(
      X509V3_EXT_conf_nid(nullptr, nullptr, kind, value.c_str()));
  INVARIANT(extension && X509_add_ext(certificate, extension.get(), -1));
}

/// It never expires, so that a machine whose clock is wrong after a power cut can still join.
Certificate draft(const std::string& unit, EVP_PKEY* pair) {
  Certificate certificate(X509_new());
  X509* raw = certificate.get();
  INVARIANT(raw && X509_set_version(raw, X509_VERSION_3) &&
            ASN1_INTEGER_set(X509_get_serialNumber(raw), 1) &&
            ASN1_TIME_set_string_X509(X509_getm_notBefore(raw), "19700101000000Z") &&
            ASN1_TIME_set_string_X509(X509_getm_notAfter(raw), "99991231235959Z") &&
            X509_NAME_add_entry_by_txt(X509_get_subject_name(raw), "OU", MBSTRING_ASC,
                                       as_bytes(unit), -1, -1, 0) &&
            X509_set_pubkey(raw, pair));
  return certificate;
}

struct Authority {
  explicit Authority(const net::Key& key)
      : pair(derive_pair(key, "etcd authority/1")),
        certificate(
            draft("Perdure site " + to_hex(key.derive("etcd name/1").substr(0, 8)), pair.get())) {
    add_extension(certificate.get(), NID_basic_constraints, "critical,CA:TRUE");
    add_extension(certificate.get(), NID_key_usage, "critical,keyCertSign");
    sign(certificate.get());
  }

  void sign(X509* subject) const {
    INVARIANT(X509_set_issuer_name(subject, X509_get_subject_name(certificate.get())) &&
              X509_sign(subject, pair.get(), nullptr));
  }

  KeyPair pair;
  Certificate certificate;
};

std::string alternative_names(const std::vector<std::string>& hosts) {
  std::string names = "DNS:perdure";
  for (const std::string& host : hosts) {
    const Owned<ASN1_OCTET_STRING, ASN1_OCTET_STRING_free> numeric(a2i_IPADDRESS(host.c_str()));
    names += (numeric ? ",IP:" : ",DNS:") + host;
  }
  return names;
}

std::string to_pem(auto write) {
  const Owned<BIO, BIO_free> memory(BIO_new(BIO_s_mem()));
  INVARIANT(memory && write(memory.get()));
  char* text = nullptr;
  const long size = BIO_get_mem_data(memory.get(), &text);
  return {text, static_cast<std::size_t>(size)};
}

std::string pem_of(const Certificate& certificate) {
  return to_pem([&](BIO* out) { return PEM_write_bio_X509(out, certificate.get()); });
}

}  // namespace

Certificates derive_certificates(const net::Keys& keys, const std::vector<std::string>& hosts) {
  const KeyPair pair = derive_pair(keys.front(), "etcd member/1");
  const Certificate certificate = draft("Perdure part", pair.get());
  add_extension(certificate.get(), NID_ext_key_usage, "serverAuth,clientAuth");
  add_extension(certificate.get(), NID_subject_alt_name, alternative_names(hosts));
  Authority(keys.front()).sign(certificate.get());

  Certificates result{.certificate = pem_of(certificate), .private_key = to_pem([&](BIO* out) {
                                                            return PEM_write_bio_PrivateKey(
                                                                out, pair.get(), nullptr, nullptr,
                                                                0, nullptr, nullptr);
                                                          })};
  for (const net::Key& key : keys) result.authorities += pem_of(Authority(key).certificate);
  return result;
}

}  // namespace perdure::control
