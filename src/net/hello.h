#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

// The messages of a TLS 1.3 handshake (section 4 of RFC 8446), for its one choice of parameters:
// an external pre-shared key with X25519, and TLS_AES_128_GCM_SHA256.

namespace perdure::net {

enum class MessageType : std::uint8_t {
  client_hello = 1,
  server_hello = 2,
  encrypted_extensions = 8,
  finished = 20,
};

/// A message's type and length.
inline constexpr std::size_t message_header_bytes = 4;

[[nodiscard]] std::string make_message(MessageType type, std::string_view body);
/// Takes the first message off `bytes`, with its header. Nothing unless it is whole.
[[nodiscard]] std::optional<std::string_view> take_message_of(MessageType type,
                                                              std::string_view& bytes);

struct ClientHello {
  /// Nothing unless it offers those parameters. The views are into the message.
  static std::optional<ClientHello> parse(std::string_view message);
  /// The whole message, but for the binder's bytes, which come last.
  static std::string begin(std::string_view nonce, std::string_view key_share,
                           std::string_view identity);
  /// Of what `begin` gives, the binder does not cover this many bytes at the end.
  static constexpr std::size_t binder_header_bytes = 3;

  std::string_view session_id;
  std::string_view key_share;
  /// These are of the first key that it offers.
  std::string_view identity;
  std::string_view binder;
  /// The start of the message, which the binder covers.
  std::string_view bound;
};

struct ServerHello {
  /// Nothing unless it has chosen those parameters, and the only key of ClientHello::begin.
  static std::optional<ServerHello> parse(std::string_view message);
  static std::string make(std::string_view nonce, std::string_view key_share,
                          std::string_view session_id);

  std::string_view key_share;
};

inline constexpr std::size_t hello_nonce_bytes = 32;

}  // namespace perdure::net
