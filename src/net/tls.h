#pragma once

#include <openssl/ssl.h>

#include <memory>
#include <optional>

#include "net/byte_queue.h"
#include "net/cipher.h"
#include "net/key_ring.h"

namespace perdure::net {

enum class Side : std::uint8_t { client, server };

/// The settings and keys that all of a process's TLS streams share.
class TlsContext {
 public:
  struct Credential {
    /// Sent in the clear, to say which key the client holds.
    std::string identity;
    std::string secret;
    Key key;
    /// The identity and the secret are those of that key's viewer key.
    bool is_viewer = false;
  };
  using Credentials = std::vector<std::shared_ptr<const Credential>>;

  /// Section 5.5 of RFC 8446 allows AES-GCM about 2^24.5 records under one key.
  explicit TlsContext(KeyRing keys, std::uint64_t records_per_key = 1 << 24);
  TlsContext(const TlsContext&) = delete;
  TlsContext& operator=(const TlsContext&) = delete;
  ~TlsContext();

  /// From now on a server takes viewer keys too. Its caller must heed `TlsStream::is_viewers`.
  void admit_viewers();

  [[nodiscard]] SSL_CTX* get() const { return context_; }
  [[nodiscard]] const KeyRing& keys() const { return keys_; }
  [[nodiscard]] std::uint64_t records_per_key() const { return records_per_key_; }

 private:
  void derive_credentials();

  KeyRing keys_;
  std::uint64_t records_per_key_;
  bool admits_viewers_ = false;
  Credentials credentials_;
  Hold watch_;
  SSL_CTX* context_;
};

/// TLS 1.3 over a connected non-blocking socket, which it does not own. It never waits.
///
/// OpenSSL makes the handshake, and its 14 KiB of state then goes. Only the two traffic keys stay,
/// as when a kernel takes a stream over. Any later record but data or a key update ends the stream.
class TlsStream {
 public:
  /// So that one busy link cannot hold the loop.
  static constexpr std::size_t read_bytes_max = 256 << 10;

  /// A client's first flight waits for `flush`.
  TlsStream(const TlsContext& context, int socket, Side side);
  TlsStream(const TlsStream&) = delete;
  TlsStream& operator=(const TlsStream&) = delete;
  ~TlsStream();

  /// The peer has proved that it holds the key.
  [[nodiscard]] bool established() const { return ssl_ == nullptr; }

  /// Reads the socket once, carries on with the handshake, and adds what it decrypts to `text`.
  Result<> read(ByteQueue& text);
  /// Of a record that is not whole yet.
  [[nodiscard]] std::size_t undecrypted_bytes() const { return partial_.size(); }

  /// Encrypts and sends `text` until the socket is full, and gives how much of it was taken. It
  /// leaves an error for `flush` to report. Needs `established`.
  std::size_t write(std::string_view text);
  /// Sends what the handshake has to say, or what a full socket has left over.
  Result<> flush();
  [[nodiscard]] std::size_t unsent_bytes() const { return unsent_.size(); }

  /// The key that the handshake is under. Null until the client has named one.
  [[nodiscard]] const Key* handshake_key() const {
    return credential_ ? &credential_->key : nullptr;
  }
  /// The client holds only that key's viewer key.
  [[nodiscard]] bool is_viewers() const { return credential_ && credential_->is_viewer; }
  /// What shows the peer that this end holds `key`, and the peer's to this end. They are of no use
  /// on another stream, or in the other direction. Both need `established`.
  [[nodiscard]] std::string own_proof(const Key& key) const { return proof(key, out_); }
  [[nodiscard]] std::string peers_proof(const Key& key) const { return proof(key, in_); }

 private:
  friend class TlsContext;

  struct Direction {
    void update_key();

    /// Under `key`.
    std::uint64_t records = 0;
    TrafficKey key;
    /// Proofs rest on this one, since an update may pass one on its way.
    std::optional<TrafficKey> first_key;
  };

  static std::string proof(const Key& key, const Direction& direction);
  static int present_key(SSL* ssl, const EVP_MD* digest, const unsigned char** identity,
                         std::size_t* size, SSL_SESSION** session);
  static int find_key(SSL* ssl, const unsigned char* identity, std::size_t size,
                      SSL_SESSION** session);
  static BIO* make_bio(TlsStream* stream);
  static void take_secret(const SSL* ssl, const char* line);
  /// Gives how many of the bytes it took.
  Result<std::size_t> shake_hands(std::string_view bytes);
  /// Adds the text of the whole records to `text`, and keeps the rest.
  Result<> open_records(std::string_view bytes, ByteQueue& text);
  /// Gives the end of the record.
  char* seal_record(std::string_view text, char type, char* record);
  /// Gives how many of the bytes the socket took.
  std::size_t send(std::string_view bytes);

  int socket_;
  /// The first that the socket gave. Every later call fails with it.
  int socket_error_ = 0;
  std::uint64_t records_per_key_;
  /// Null after the handshake.
  SSL* ssl_;
  /// The start of a record.
  ByteQueue partial_;
  /// Encrypted, and not yet taken by the socket.
  ByteQueue unsent_;
  Direction in_;
  Direction out_;
  std::shared_ptr<const TlsContext::Credential> credential_;
  /// What the handshake has still to read, while `shake_hands` runs.
  std::string_view flight_;
};

}  // namespace perdure::net
