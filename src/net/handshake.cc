#include "net/handshake.h"

#include <algorithm>

#include "base/random.h"
#include "net/hello.h"

namespace perdure::net {
namespace {

Digest derived_from(const Digest& secret, std::string_view label) {
  static const Digest hash_of_nothing = sha256({});
  return expand_label(secret, label, hash_of_nothing);
}

Instant real_now() { return std::chrono::steady_clock::now(); }

}  // namespace

Credential::Credential(Key held, const Key& shown)
    : key(std::move(held)), is_viewer(shown != key), identity(shown.id()) {
  const Digest early_secret = hmac(Digest(), shown.derive("link secret/1"));
  binder_key = expand_label(derived_from(early_secret, "ext binder"), "finished");
  handshake_salt = derived_from(early_secret, "derived");
}

Handshake::Handshake(Side side, const Credentials& credentials, KeyShares& shares, Records& records)
    : credentials_(credentials),
      shares_(shares),
      records_(records),
      awaited_(side == Side::client ? Awaited::server_hello : Awaited::client_hello) {
  if (side == Side::server) return;
  credential_ = credentials.front();
  share_ = shares.take(real_now());
  transcript_ = ClientHello::begin(random_bytes(hello_nonce_bytes), share_->public_half(),
                                   credential_->identity);
  const std::string_view bound(transcript_.begin(),
                               transcript_.end() - ClientHello::binder_header_bytes);
  transcript_ += hmac(credential_->binder_key, sha256(bound));
  records_.send_messages(transcript_);
}

bool Handshake::take(std::string_view messages) {
  // The only message that may be followed by another, since each of the rest changes a key.
  if (awaited_ == Awaited::extensions) {
    awaited_ = take_extensions(messages);
    if (messages.empty()) return awaited_ != Awaited::failed;
  }
  switch (awaited_) {
    case Awaited::client_hello:
      awaited_ = take_client_hello(messages);
      break;
    case Awaited::server_hello:
      awaited_ = take_server_hello(messages);
      break;
    case Awaited::servers_finished:
      awaited_ = take_servers_finished(messages);
      break;
    case Awaited::clients_finished:
      awaited_ = take_clients_finished(messages);
      break;
    default:
      awaited_ = Awaited::failed;
  }
  return awaited_ != Awaited::failed;
}

Handshake::Awaited Handshake::take_client_hello(std::string_view& messages) {
  const auto message = take_message_of(MessageType::client_hello, messages);
  const auto hello = message && messages.empty() ? ClientHello::parse(*message) : std::nullopt;
  if (!hello) return Awaited::failed;
  const auto named = std::ranges::find(credentials_, hello->identity, &Credential::identity);
  // This comes first, so that a stranger costs no key exchange.
  if (named == credentials_.end() ||
      !hmac((*named)->binder_key, sha256(hello->bound)).equals(hello->binder)) {
    return Awaited::failed;
  }
  credential_ = *named;
  share_ = shares_.take(real_now());
  const std::string reply =
      ServerHello::make(random_bytes(hello_nonce_bytes), share_->public_half(), hello->session_id);
  transcript_.append(*message).append(reply);
  if (!derive_handshake_secrets(hello->key_share)) return Awaited::failed;
  records_.send_messages(reply);
  records_.write_under(servers_secret_);
  records_.read_under(clients_secret_);

  const std::size_t flight_start = transcript_.size();
  transcript_ += make_message(MessageType::encrypted_extensions, std::string(2, '\0'));
  transcript_ += make_message(MessageType::finished, finished_by(servers_secret_));
  records_.send_messages(std::string_view(transcript_).substr(flight_start));
  records_.write_under(data_secret("s ap traffic"));
  return Awaited::clients_finished;
}

Handshake::Awaited Handshake::take_server_hello(std::string_view& messages) {
  const auto message = take_message_of(MessageType::server_hello, messages);
  const auto hello = message && messages.empty() ? ServerHello::parse(*message) : std::nullopt;
  if (!hello) return Awaited::failed;
  transcript_ += *message;
  if (!derive_handshake_secrets(hello->key_share)) return Awaited::failed;
  records_.read_under(servers_secret_);
  records_.write_under(clients_secret_);
  return Awaited::extensions;
}

// The hello has asked for none that would change anything.
Handshake::Awaited Handshake::take_extensions(std::string_view& messages) {
  const auto message = take_message_of(MessageType::encrypted_extensions, messages);
  if (!message) return Awaited::failed;
  transcript_ += *message;
  return Awaited::servers_finished;
}

Handshake::Awaited Handshake::take_servers_finished(std::string_view& messages) {
  const auto message = take_message_of(MessageType::finished, messages);
  if (!message || !messages.empty() ||
      !finished_by(servers_secret_).equals(message->substr(message_header_bytes))) {
    return Awaited::failed;
  }
  transcript_ += *message;
  records_.send_messages(make_message(MessageType::finished, finished_by(clients_secret_)));
  records_.read_under(data_secret("s ap traffic"));
  records_.write_under(data_secret("c ap traffic"));
  return Awaited::nothing;
}

Handshake::Awaited Handshake::take_clients_finished(std::string_view& messages) {
  const auto message = take_message_of(MessageType::finished, messages);
  if (!message || !messages.empty() ||
      !finished_by(clients_secret_).equals(message->substr(message_header_bytes))) {
    return Awaited::failed;
  }
  records_.read_under(data_secret("c ap traffic"));
  return Awaited::nothing;
}

bool Handshake::derive_handshake_secrets(std::string_view peers_share) {
  const std::optional<Digest> shared = share_->agree(peers_share);
  if (!shared) return false;
  const Digest secret = hmac(credential_->handshake_salt, *shared);
  const Digest hellos = sha256(transcript_);
  clients_secret_ = expand_label(secret, "c hs traffic", hellos);
  servers_secret_ = expand_label(secret, "s hs traffic", hellos);
  master_secret_ = hmac(derived_from(secret, "derived"), Digest());
  return true;
}

Digest Handshake::data_secret(std::string_view label) const {
  return expand_label(master_secret_, label, sha256(transcript_));
}

Digest Handshake::finished_by(const Digest& senders_secret) const {
  return hmac(expand_label(senders_secret, "finished"), sha256(transcript_));
}

}  // namespace perdure::net
