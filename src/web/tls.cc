#include "web/tls.h"

#include <openssl/err.h>
#include <openssl/ssl.h>

#include <array>

#include "base/invariant.h"

namespace perdure::web {
namespace {

constexpr std::size_t record_bytes = SSL3_RT_MAX_PLAIN_LENGTH;

std::unexpected<Error> unusable(const Path& file, std::string_view what) {
  const unsigned long code = ::ERR_get_error();
  const char* reason = ::ERR_reason_error_string(code);
  ::ERR_clear_error();
  return fail(EINVAL, "cannot use {} as {}: {}", file.string(), what,
              reason != nullptr ? reason : std::generic_category().message(ERR_GET_REASON(code)));
}

}  // namespace

Result<Certificate> Certificate::read(const Path& chain, const Path& private_key) {
  Certificate made;
  made.context_.reset(::SSL_CTX_new(::TLS_server_method()), ::SSL_CTX_free);
  SSL_CTX* context = made.context_.get();
  INVARIANT(context != nullptr);
  SSL_CTX_set_min_proto_version(context, TLS1_2_VERSION);
  SSL_CTX_set_mode(context, SSL_MODE_RELEASE_BUFFERS);
  ::SSL_CTX_set_options(context, SSL_OP_NO_RENEGOTIATION);
  // Or it would ask a terminal for a passphrase.
  ::SSL_CTX_set_default_passwd_cb(context, [](char*, int, int, void*) { return 0; });
  ::ERR_clear_error();
  if (::SSL_CTX_use_certificate_chain_file(context, chain.c_str()) != 1) {
    return unusable(chain, "a certificate");
  }
  if (::SSL_CTX_use_PrivateKey_file(context, private_key.c_str(), SSL_FILETYPE_PEM) != 1 ||
      ::SSL_CTX_check_private_key(context) != 1) {
    return unusable(private_key, "that certificate's private key");
  }
  return made;
}

TlsStream::TlsStream(const Certificate& certificate)
    : ssl_(::SSL_new(certificate.context_.get()), ::SSL_free) {
  INVARIANT(ssl_ != nullptr);
  ::SSL_set_bio(ssl_.get(), ::BIO_new(::BIO_s_mem()), ::BIO_new(::BIO_s_mem()));
  ::SSL_set_accept_state(ssl_.get());
}

bool TlsStream::decrypt(std::string_view bytes, net::ByteQueue& plain, net::ByteQueue& wire) {
  ::ERR_clear_error();
  ::BIO_write(::SSL_get_rbio(ssl_.get()), bytes.data(), static_cast<int>(bytes.size()));
  std::array<char, record_bytes> buffer;
  int got = 0;
  while ((got = ::SSL_read(ssl_.get(), buffer.data(), buffer.size())) > 0) {
    plain.push(std::string_view(buffer.data(), got));
  }
  const bool goes_on = ::SSL_get_error(ssl_.get(), got) == SSL_ERROR_WANT_READ;
  drain(wire);
  return goes_on;
}

// A record at a time, since OpenSSL's buffer never shrinks.
void TlsStream::encrypt(std::string_view plain, net::ByteQueue& wire) {
  for (std::size_t at = 0; at < plain.size(); at += record_bytes) {
    const std::string_view record = plain.substr(at, record_bytes);
    ::SSL_write(ssl_.get(), record.data(), static_cast<int>(record.size()));
    drain(wire);
  }
}

void TlsStream::end(net::ByteQueue& wire) {
  ::SSL_shutdown(ssl_.get());
  drain(wire);
}

// The site's own links share this thread's queue of errors.
void TlsStream::drain(net::ByteQueue& wire) {
  ::ERR_clear_error();
  BIO* out = ::SSL_get_wbio(ssl_.get());
  const std::size_t size = ::BIO_ctrl_pending(out);
  if (size > 0) ::BIO_read(out, wire.extend(size).data(), static_cast<int>(size));
}

}  // namespace perdure::web
