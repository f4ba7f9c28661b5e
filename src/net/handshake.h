#pragma once

#include <memory>
#include <string>
#include <vector>

#include "net/key_share.h"
#include "net/keys.h"

namespace perdure::net {

enum class Side : std::uint8_t { client, server };

/// A key as a handshake uses it.
struct Credential {
  /// `shown` is `key`, or its viewer key.
  Credential(Key key, const Key& shown);

  Key key;
  /// The identity and the secrets are those of that key's viewer key.
  bool is_viewer;
  /// Sent in the clear, to say which key the client holds.
  std::string identity;
  /// The steps of the key schedule that are the same for every handshake.
  Digest binder_key;
  Digest handshake_salt;
};
/// A client presents the first.
using Credentials = std::vector<std::shared_ptr<const Credential>>;

/// One end of a TLS 1.3 handshake, as in figure 3 of RFC 8446 with `psk_dhe_ke`: three flights,
/// and no certificates, retries, tickets or early data. It does no I/O.
///
/// OpenSSL's own handshake costs four times as much, mostly to look up its algorithms at each step.
/// tests/net/tls_test.cc runs this one against it, in both roles.
class Handshake {
 public:
  /// The record layer.
  class Records {
   public:
    /// As one record, under the latest secret for writing, if there is one.
    virtual void send_messages(std::string_view messages) = 0;
    virtual void read_under(const Digest& secret) = 0;
    virtual void write_under(const Digest& secret) = 0;

   protected:
    ~Records() = default;
  };

  /// A client sends its hello at once. The three references must outlive it.
  Handshake(Side side, const Credentials& credentials, KeyShares& shares, Records& records);

  /// The messages of one record. After a failure it takes no more.
  [[nodiscard]] bool take(std::string_view messages);
  /// The peer has proved that it holds the key, and both secrets are those for data.
  [[nodiscard]] bool is_done() const { return awaited_ == Awaited::nothing; }
  /// A server's is null until the client has named one.
  [[nodiscard]] const std::shared_ptr<const Credential>& credential() const { return credential_; }

 private:
  enum class Awaited : std::uint8_t {
    client_hello,
    server_hello,
    extensions,
    servers_finished,
    clients_finished,
    nothing,
    failed,
  };

  /// Each takes its message off the front, and says what comes next.
  Awaited take_client_hello(std::string_view& messages);
  Awaited take_server_hello(std::string_view& messages);
  Awaited take_extensions(std::string_view& messages);
  Awaited take_servers_finished(std::string_view& messages);
  Awaited take_clients_finished(std::string_view& messages);

  /// The transcript must end with the server's hello.
  [[nodiscard]] bool derive_handshake_secrets(std::string_view peers_share);
  /// The transcript must end with the server's Finished.
  [[nodiscard]] Digest data_secret(std::string_view label) const;
  [[nodiscard]] Digest finished_by(const Digest& senders_secret) const;

  const Credentials& credentials_;
  KeyShares& shares_;
  Records& records_;
  Awaited awaited_;
  std::shared_ptr<const Credential> credential_;
  std::shared_ptr<const KeyShare> share_;
  std::string transcript_;
  Digest clients_secret_;
  Digest servers_secret_;
  Digest master_secret_;
};

}  // namespace perdure::net
