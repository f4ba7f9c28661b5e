#include "net/tls.h"

#include <openssl/err.h>
#include <openssl/ssl.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>

#include "base/id.h"
#include "base/invariant.h"

namespace perdure::net {
namespace {

using Credentials = std::vector<TlsContext::Credential>;

constexpr const char* cipher_name = "TLS_AES_128_GCM_SHA256";
constexpr std::array<unsigned char, 2> cipher_code{0x13, 0x01};
constexpr int bytes_per_turn_max = 256 << 10;

const unsigned char* as_bytes(const std::string& text) {
  return reinterpret_cast<const unsigned char*>(text.data());
}

const Credentials& credentials_of(SSL* ssl) {
  return *static_cast<const Credentials*>(SSL_CTX_get_app_data(SSL_get_SSL_CTX(ssl)));
}

SSL_SESSION* make_session(SSL* ssl, const std::string& secret) {
  SSL_SESSION* session = SSL_SESSION_new();
  INVARIANT(session && SSL_SESSION_set1_master_key(session, as_bytes(secret), secret.size()) &&
            SSL_SESSION_set_cipher(session, SSL_CIPHER_find(ssl, cipher_code.data())) &&
            SSL_SESSION_set_protocol_version(session, TLS1_3_VERSION));
  return session;
}

int present_key(SSL* ssl, const EVP_MD* /*digest*/, const unsigned char** identity,
                std::size_t* size, SSL_SESSION** session) {
  const auto& credential = credentials_of(ssl).front();
  *identity = as_bytes(credential.identity);
  *size = credential.identity.size();
  *session = make_session(ssl, credential.secret);
  return 1;
}

int find_key(SSL* ssl, const unsigned char* identity, std::size_t size, SSL_SESSION** session) {
  const std::string_view wanted(reinterpret_cast<const char*>(identity), size);
  const Credentials& credentials = credentials_of(ssl);
  const auto found = std::ranges::find(credentials, wanted, &TlsContext::Credential::identity);
  *session = found == credentials.end() ? nullptr : make_session(ssl, found->secret);
  return 1;
}

}  // namespace

TlsContext::TlsContext(const Keys& keys) {
  INVARIANT(!keys.empty());
  // The host's openssl.cnf has no say in a protocol that only Perdure speaks.
  OPENSSL_init_ssl(OPENSSL_INIT_NO_LOAD_CONFIG | OPENSSL_INIT_NO_LOAD_SSL_STRINGS, nullptr);
  for (const Key& key : keys) {
    credentials_.push_back({.identity = to_hex(key.derive("link identity/1").substr(0, 8)),
                            .secret = key.derive("link secret/1")});
  }
  context_ = SSL_CTX_new(TLS_method());
  INVARIANT(context_ && SSL_CTX_set_min_proto_version(context_, TLS1_3_VERSION) &&
            SSL_CTX_set_ciphersuites(context_, cipher_name) &&
            SSL_CTX_set1_groups_list(context_, "X25519"));
  SSL_CTX_set_app_data(context_, &credentials_);
  SSL_CTX_set_psk_use_session_callback(context_, present_key);
  SSL_CTX_set_psk_find_session_callback(context_, find_key);
  SSL_CTX_set_num_tickets(context_, 0);
  SSL_CTX_set_session_cache_mode(context_, SSL_SESS_CACHE_OFF);
  SSL_CTX_clear_options(context_, SSL_OP_ENABLE_MIDDLEBOX_COMPAT);
  SSL_CTX_set_mode(context_, SSL_MODE_RELEASE_BUFFERS);
  SSL_CTX_set_read_ahead(context_, 1);
}

TlsContext::~TlsContext() { SSL_CTX_free(context_); }

TlsStream::TlsStream(const TlsContext& context, int socket, Side side)
    : socket_(socket), ssl_(SSL_new(context.get())) {
  INVARIANT(ssl_);
  BIO* bio = make_bio(this);
  SSL_set_bio(ssl_, bio, bio);
  if (side == Side::client) {
    // No certificate is held or trusted, so the key is the only way through a handshake.
    SSL_set_verify(ssl_, SSL_VERIFY_PEER, nullptr);
    SSL_set_connect_state(ssl_);
  } else {
    SSL_set_accept_state(ssl_);
  }
}

TlsStream::~TlsStream() { SSL_free(ssl_); }

BIO* TlsStream::make_bio(TlsStream* stream) {
  static const BIO_METHOD* const method = [] {
    BIO_METHOD* made = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "link");
    BIO_meth_set_read(made, [](BIO* bio, char* buffer, int size) {
      const int got = static_cast<TlsStream*>(BIO_get_data(bio))->receive(buffer, size);
      BIO_clear_retry_flags(bio);
      if (got > 0) return got;
      BIO_set_retry_read(bio);
      return -1;
    });
    BIO_meth_set_write(made, [](BIO* bio, const char* bytes, int size) {
      static_cast<TlsStream*>(BIO_get_data(bio))->unsent_.push(std::string_view(bytes, size));
      return size;
    });
    BIO_meth_set_ctrl(made, [](BIO*, int command, long, void*) -> long {
      return command == BIO_CTRL_FLUSH ? 1 : 0;
    });
    return made;
  }();
  BIO* bio = BIO_new(method);
  INVARIANT(bio);
  BIO_set_data(bio, stream);
  BIO_set_init(bio, 1);
  return bio;
}

bool TlsStream::established() const { return SSL_is_init_finished(ssl_) != 0; }

void TlsStream::on_readable() { read_allowance_ = bytes_per_turn_max; }

int TlsStream::receive(char* buffer, int size) {
  if (read_allowance_ <= 0) return 0;
  const int got = TEMP_FAILURE_RETRY(::recv(socket_, buffer, size, 0));
  if (got == 0) socket_error_ = ECONNRESET;
  if (got < 0 && errno != EAGAIN) socket_error_ = errno;
  // A short read has emptied the socket, so asking again would only cost a system call.
  read_allowance_ = got < size ? 0 : read_allowance_ - got;
  return std::max(got, 0);
}

Result<std::size_t> TlsStream::read(std::span<char> buffer) {
  const bool was_established = established();
  const int got = SSL_read(ssl_, buffer.data(), buffer.size());
  if (got > 0) return got;
  if (socket_error_ != 0) {
    return fail(socket_error_, "{}", std::generic_category().message(socket_error_));
  }
  if (SSL_want_read(ssl_) && ERR_peek_error() == 0) return 0;
  ERR_clear_error();
  if (was_established) return fail(ECONNRESET, "the encrypted stream was damaged or closed");
  return fail(EACCES, "the peer does not hold this site's key");
}

void TlsStream::write(std::string_view bytes) {
  if (SSL_write(ssl_, bytes.data(), bytes.size()) > 0) return;
  ERR_clear_error();
  socket_error_ = EPROTO;
}

Result<> TlsStream::flush() {
  if (!unsent_.empty() && socket_error_ == 0) {
    const ssize_t put =
        TEMP_FAILURE_RETRY(::send(socket_, unsent_.view().data(), unsent_.size(), MSG_NOSIGNAL));
    if (put >= 0) unsent_.pop(put);
    if (put < 0 && errno != EAGAIN) socket_error_ = errno == EPIPE ? ECONNRESET : errno;
  }
  if (socket_error_ == 0) return {};
  return fail(socket_error_, "{}", std::generic_category().message(socket_error_));
}

}  // namespace perdure::net
