#include "net/hello.h"

#include <map>
#include <utility>

#include "net/key_schedule.h"

namespace perdure::net {
namespace {

using namespace std::string_view_literals;

constexpr std::string_view legacy_version = "\3\3";
constexpr std::string_view tls_1_3 = "\3\4";
constexpr std::string_view cipher_suite = "\x13\1";
constexpr std::string_view x25519 = "\0\x1d"sv;
constexpr std::string_view no_compression = "\0"sv;
constexpr std::string_view psk_dhe_ke = "\1";
constexpr std::string_view first_identity = "\0\0"sv;
constexpr std::string_view no_ticket_age = "\0\0\0\0"sv;
constexpr std::size_t session_id_bytes_max = 32;

namespace extension {
constexpr std::string_view supported_groups = "\0\x0a"sv;
constexpr std::string_view pre_shared_key = "\0\x29"sv;
constexpr std::string_view supported_versions = "\0\x2b"sv;
constexpr std::string_view psk_modes = "\0\x2d"sv;
constexpr std::string_view key_share = "\0\x33"sv;
}  // namespace extension

template <typename... Parts>
std::string join(const Parts&... parts) {
  std::string joined;
  (joined.append(parts), ...);
  return joined;
}

/// The parts, after their length in so many bytes.
template <typename... Parts>
std::string sized(int width, const Parts&... parts) {
  const std::size_t size = (std::string_view(parts).size() + ...);
  std::string length;
  while (width-- > 0) length += static_cast<char>(size >> (8 * width));
  return join(length, parts...);
}

/// Once it has run short, it gives only empty views, and is never at its end.
class Reader {
 public:
  explicit Reader(std::string_view bytes) : rest_(bytes) {}

  std::string_view take(std::size_t count) {
    is_short_ = is_short_ || count > rest_.size();
    const std::string_view taken = is_short_ ? std::string_view() : rest_.substr(0, count);
    rest_.remove_prefix(taken.size());
    return taken;
  }
  std::string_view take_sized(std::size_t width) {
    std::size_t size = 0;
    for (const unsigned char byte : take(width)) size = size << 8 | byte;
    return take(size);
  }
  [[nodiscard]] bool has_more() const { return !is_short_ && !rest_.empty(); }
  [[nodiscard]] bool is_at_end() const { return !is_short_ && rest_.empty(); }

 private:
  std::string_view rest_;
  bool is_short_ = false;
};

bool lists(std::string_view list, std::string_view item) {
  for (Reader reader(list); reader.has_more();) {
    if (reader.take(item.size()) == item) return true;
  }
  return false;
}

using Extensions = std::map<std::string_view, std::string_view>;

/// They must end the message. Empty if they do not, or if one comes twice.
Extensions take_extensions(Reader& message) {
  Extensions found;
  Reader list(message.take_sized(2));
  while (list.has_more()) {
    const std::string_view type = list.take(2);
    if (!found.emplace(type, list.take_sized(2)).second) return {};
  }
  return list.is_at_end() && message.is_at_end() ? found : Extensions();
}

}  // namespace

std::string make_message(MessageType type, std::string_view body) {
  return static_cast<char>(type) + sized(3, body);
}

std::optional<std::string_view> take_message_of(MessageType type, std::string_view& bytes) {
  Reader reader(bytes);
  if (reader.take(1) != std::string(1, static_cast<char>(type))) return std::nullopt;
  const std::size_t size = message_header_bytes + reader.take_sized(3).size();
  if (!reader.has_more() && !reader.is_at_end()) return std::nullopt;
  return std::exchange(bytes, bytes.substr(size)).substr(0, size);
}

std::string ClientHello::begin(std::string_view nonce, std::string_view key_share,
                               std::string_view identity) {
  const std::string extensions =
      join(extension::supported_versions, sized(2, sized(1, tls_1_3)),  //
           extension::supported_groups, sized(2, sized(2, x25519)),     //
           extension::psk_modes, sized(2, sized(1, psk_dhe_ke)),        //
           extension::key_share, sized(2, sized(2, x25519, sized(2, key_share))),
           extension::pre_shared_key,
           sized(2, sized(2, sized(2, identity), no_ticket_age), sized(2, sized(1, Digest()))));
  std::string message = make_message(
      MessageType::client_hello, join(legacy_version, nonce, sized(1, ""), sized(2, cipher_suite),
                                      sized(1, no_compression), sized(2, extensions)));
  message.resize(message.size() - Digest::size);
  return message;
}

std::optional<ClientHello> ClientHello::parse(std::string_view message) {
  ClientHello hello;
  Reader reader(message);
  reader.take(message_header_bytes + legacy_version.size() + hello_nonce_bytes);
  hello.session_id = reader.take_sized(1);
  const bool has_suite = lists(reader.take_sized(2), cipher_suite);
  const bool is_uncompressed = reader.take_sized(1) == no_compression;
  Extensions extensions = take_extensions(reader);
  if (!has_suite || !is_uncompressed || hello.session_id.size() > session_id_bytes_max ||
      !lists(Reader(extensions[extension::supported_versions]).take_sized(1), tls_1_3) ||
      !lists(Reader(extensions[extension::psk_modes]).take_sized(1), psk_dhe_ke)) {
    return std::nullopt;
  }

  Reader offered_shares(extensions[extension::key_share]);
  for (Reader shares(offered_shares.take_sized(2)); shares.has_more();) {
    const std::string_view group = shares.take(2);
    const std::string_view share = shares.take_sized(2);
    if (group == x25519) hello.key_share = share;
  }

  Reader offer(extensions[extension::pre_shared_key]);
  hello.identity = Reader(offer.take_sized(2)).take_sized(2);
  const std::string_view binders = offer.take_sized(2);
  hello.binder = Reader(binders).take_sized(1);
  // The binder must cover all the rest.
  if (hello.key_share.empty() || hello.binder.empty() || binders.end() != message.end()) {
    return std::nullopt;
  }
  hello.bound = message.substr(0, message.size() - binders.size() - 2);
  return hello;
}

std::string ServerHello::make(std::string_view nonce, std::string_view key_share,
                              std::string_view session_id) {
  const std::string extensions = join(extension::supported_versions, sized(2, tls_1_3),
                                      extension::key_share, sized(2, x25519, sized(2, key_share)),
                                      extension::pre_shared_key, sized(2, first_identity));
  return make_message(MessageType::server_hello,
                      join(legacy_version, nonce, sized(1, session_id), cipher_suite,
                           no_compression, sized(2, extensions)));
}

std::optional<ServerHello> ServerHello::parse(std::string_view message) {
  Reader reader(message);
  reader.take(message_header_bytes + legacy_version.size() + hello_nonce_bytes);
  if (!reader.take_sized(1).empty() || reader.take(2) != cipher_suite ||
      reader.take(1) != no_compression) {
    return std::nullopt;
  }
  Extensions extensions = take_extensions(reader);
  Reader share(extensions[extension::key_share]);
  const std::string_view group = share.take(2);
  const ServerHello hello{.key_share = share.take_sized(2)};
  if (group != x25519 || !share.is_at_end() ||
      extensions[extension::supported_versions] != tls_1_3 ||
      extensions[extension::pre_shared_key] != first_identity || extensions.size() != 3) {
    return std::nullopt;
  }
  return hello;
}

}  // namespace perdure::net
