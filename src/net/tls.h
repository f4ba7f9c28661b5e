#pragma once

#include <openssl/types.h>

#include <memory>
#include <span>

#include "net/byte_queue.h"
#include "net/keys.h"

namespace perdure::net {

enum class Side : std::uint8_t { client, server };

/// The settings and keys that all of a process's TLS streams share.
class TlsContext {
 public:
  struct Credential {
    /// Sent in the clear, to say which key the client holds.
    std::string identity;
    std::string secret;
  };

  explicit TlsContext(const Keys& keys);
  TlsContext(const TlsContext&) = delete;
  TlsContext& operator=(const TlsContext&) = delete;
  ~TlsContext();

  [[nodiscard]] SSL_CTX* get() const { return context_; }

 private:
  std::vector<Credential> credentials_;
  SSL_CTX* context_;
};

/// TLS over a connected non-blocking socket, which it does not own. It never waits. Reads go to the
/// socket; what it has to send gathers until `flush`, so that many records take one system call.
class TlsStream {
 public:
  TlsStream(const TlsContext& context, int socket, Side side);
  TlsStream(const TlsStream&) = delete;
  TlsStream& operator=(const TlsStream&) = delete;
  ~TlsStream();

  /// The peer has proved that it holds the key.
  [[nodiscard]] bool established() const;

  /// Call it each time that the socket is readable. It allows a bounded amount of reading, so that
  /// one busy link cannot hold the loop.
  void on_readable();
  /// Carries on with the handshake, and then decrypts. 0 means wait until the socket is readable.
  Result<std::size_t> read(std::span<char> buffer);

  /// Needs `established`.
  void write(std::string_view bytes);
  /// Sends what the socket will take.
  Result<> flush();
  [[nodiscard]] std::size_t unsent_bytes() const { return unsent_.size(); }

 private:
  static BIO* make_bio(TlsStream* stream);
  /// The count of bytes, or 0 if there are none for now or `socket_error_` has been set.
  int receive(char* buffer, int size);

  int socket_;
  SSL* ssl_;
  ByteQueue unsent_;
  int read_allowance_ = 0;
  int socket_error_ = 0;
};

}  // namespace perdure::net
