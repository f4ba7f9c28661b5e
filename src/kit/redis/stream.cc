#include "kit/redis/stream.h"

#include <openssl/err.h>
#include <openssl/ssl.h>
#include <openssl/x509v3.h>

#include <cstring>

#include "kit/external/database.h"

namespace perdure::kit::redis {
namespace {

using Context = std::unique_ptr<SSL_CTX, decltype(&SSL_CTX_free)>;

/// Empties OpenSSL's queue, in which a leftover would fail this thread's other connections.
std::string take_reason() {
  const unsigned long first = ERR_get_error();
  ERR_clear_error();
  if (ERR_SYSTEM_ERROR(first)) return std::strerror(ERR_GET_REASON(first));
  if (const char* reason = ERR_reason_error_string(first)) return reason;
  return errno == 0 ? "it closed the connection" : std::strerror(errno);
}

Result<Context> make_context(const Place& place) {
  Context context(SSL_CTX_new(TLS_client_method()), SSL_CTX_free);
  if (!context) return fail(ENOMEM);
  SSL_CTX_set_min_proto_version(context.get(), TLS1_2_VERSION);
  SSL_CTX_set_verify(context.get(), SSL_VERIFY_PEER, nullptr);
  // Or it would ask on the terminal for a key's pass phrase.
  SSL_CTX_set_default_passwd_cb(context.get(), [](char*, int, int, void*) { return 0; });
  const auto unusable = [](const std::string& file) {
    return fail(external::refusal, "cannot use {} for TLS to Redis: {}", file, take_reason());
  };
  if (place.authorities_file.empty()) {
    SSL_CTX_set_default_verify_paths(context.get());
  } else if (SSL_CTX_load_verify_file(context.get(), place.authorities_file.c_str()) != 1) {
    return unusable(place.authorities_file);
  }
  if (place.certificate_file.empty()) return context;
  if (SSL_CTX_use_certificate_chain_file(context.get(), place.certificate_file.c_str()) != 1) {
    return unusable(place.certificate_file);
  }
  if (SSL_CTX_use_PrivateKey_file(context.get(), place.key_file.c_str(), SSL_FILETYPE_PEM) != 1) {
    return unusable(place.key_file);
  }
  return context;
}

/// The certificate must name the host, by its address or its name.
bool expect_host(SSL* tls, const std::string& host) {
  if (X509_VERIFY_PARAM_set1_ip_asc(SSL_get0_param(tls), host.c_str()) == 1) return true;
  SSL_set_hostflags(tls, X509_CHECK_FLAG_NO_PARTIAL_WILDCARDS);
  return X509_VERIFY_PARAM_set1_host(SSL_get0_param(tls), host.data(), host.size()) == 1 &&
         SSL_set_tlsext_host_name(tls, host.c_str()) == 1;
}

/// A signal interrupts a socket that has a timeout, whatever its handler's flags.
bool despite_signals(const auto& step) {
  do {
    ERR_clear_error();
    errno = 0;
    if (step()) return true;
  } while (errno == EINTR);
  return false;
}

}  // namespace

Stream::Stream(BIO* bio) : bio_(bio, BIO_free_all) {}

Result<Stream> Stream::open(int socket, const Place& place) {
  Stream self(BIO_new_socket(socket, BIO_NOCLOSE));
  if (!self.bio_) return fail(ENOMEM);
  if (!place.uses_tls) return self;

  const Context context = TRY(make_context(place));
  BIO* filter = BIO_new_ssl(context.get(), 1);
  if (filter == nullptr) return fail(ENOMEM);
  self.bio_.reset(BIO_push(filter, self.bio_.release()));
  SSL* tls = nullptr;
  BIO_get_ssl(filter, &tls);
  // The peer may be gone by then, and a farewell would only wait for it.
  SSL_set_quiet_shutdown(tls, 1);
  if (!expect_host(tls, place.host)) return fail(EINVAL, "Redis's host: {}", take_reason());
  if (despite_signals([&] { return BIO_do_handshake(filter) == 1; })) return self;
  const long verdict = SSL_get_verify_result(tls);
  if (verdict == X509_V_OK) return self.failure();
  ERR_clear_error();
  return fail(external::refusal,
              "Redis at {}:{} has not proved who it is: {}; name its authority with ?cacert=FILE, "
              "and its host as its certificate does",
              place.host, place.port, X509_verify_cert_error_string(verdict));
}

Result<> Stream::write(std::string_view bytes) {
  for (std::size_t count = 0; !bytes.empty(); bytes.remove_prefix(count)) {
    const auto step = [&] {
      return BIO_write_ex(bio_.get(), bytes.data(), bytes.size(), &count) == 1;
    };
    if (!despite_signals(step)) return failure();
  }
  return {};
}

Result<std::size_t> Stream::read(std::span<char> buffer) {
  std::size_t count = 0;
  const auto step = [&] {
    return BIO_read_ex(bio_.get(), buffer.data(), buffer.size(), &count) == 1;
  };
  if (!despite_signals(step)) return failure();
  return count;
}

std::unexpected<Error> Stream::failure() const {
  if (BIO_should_retry(bio_.get()) != 0) {
    return fail(external::outage, "Redis has not answered for {} s", external::silence_max.count());
  }
  if (ERR_GET_REASON(ERR_peek_error()) == SSL_R_TLSV13_ALERT_CERTIFICATE_REQUIRED) {
    return fail(external::refusal, "Redis: {}; add cert=FILE&key=FILE to its URL", take_reason());
  }
  return fail(external::outage, "Redis: {}", take_reason());
}

}  // namespace perdure::kit::redis
