#pragma once

#include <memory>
#include <optional>

#include "net/byte_queue.h"
#include "net/cipher.h"
#include "net/handshake.h"
#include "net/key_ring.h"

namespace perdure::net {

/// The settings and keys that one thread's TLS streams share.
class TlsContext {
 public:
  /// Section 5.5 of RFC 8446 allows AES-GCM about 2^24.5 records under one key.
  explicit TlsContext(KeyRing keys, std::uint64_t records_per_key = 1 << 24);
  TlsContext(const TlsContext&) = delete;
  TlsContext& operator=(const TlsContext&) = delete;

  /// From now on a server takes viewer keys too. Its caller must heed `TlsStream::is_viewers`.
  void admit_viewers();

  [[nodiscard]] const KeyRing& keys() const { return keys_; }
  [[nodiscard]] std::uint64_t records_per_key() const { return records_per_key_; }

 private:
  friend class TlsStream;

  void derive_credentials();

  KeyRing keys_;
  std::uint64_t records_per_key_;
  bool admits_viewers_ = false;
  Credentials credentials_;
  Hold watch_;
  mutable KeyShares shares_;
};

/// TLS 1.3 over a connected non-blocking socket, which it does not own. It never waits.
///
/// After the handshake only the two traffic keys stay. Any later record but data or a key update
/// ends the stream.
class TlsStream final : private Handshake::Records {
 public:
  /// So that one busy link cannot hold the loop.
  static constexpr std::size_t read_bytes_max = 256 << 10;

  /// A client's first flight waits for `flush`.
  TlsStream(const TlsContext& context, int socket, Side side);
  TlsStream(const TlsStream&) = delete;
  TlsStream& operator=(const TlsStream&) = delete;

  /// The peer has proved that it holds the key.
  [[nodiscard]] bool established() const { return handshake_ == nullptr; }

  /// Reads the socket once, carries on with the handshake, and adds what it decrypts to `text`.
  Result<> read(ByteQueue& text);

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
  struct Direction {
    void begin(const Digest& secret);
    void update_key();

    /// Under `key`.
    std::uint64_t records = 0;
    TrafficKey key;
    /// Proofs rest on this one, since an update may pass one on its way. Empty until the hellos.
    std::optional<TrafficKey> first_key;
  };

  static std::string proof(const Key& key, const Direction& direction);
  void send_messages(std::string_view messages) override;
  void read_under(const Digest& secret) override { in_.begin(secret); }
  void write_under(const Digest& secret) override { out_.begin(secret); }
  /// Gives the handshake its whole records, and returns the rest.
  Result<std::string_view> shake_hands(std::string_view bytes);
  [[nodiscard]] bool take_handshake_record(std::string_view header, std::string_view body);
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
  std::unique_ptr<Handshake> handshake_;
  /// The start of a record.
  ByteQueue partial_;
  /// Encrypted, and not yet taken by the socket.
  ByteQueue unsent_;
  Direction in_;
  Direction out_;
  std::shared_ptr<const Credential> credential_;
};

}  // namespace perdure::net
