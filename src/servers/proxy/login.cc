#include "servers/proxy/login.h"

#include <boost/algorithm/hex.hpp>

#include "base/random.h"

namespace perdure::servers::proxy {
namespace {

constexpr std::uint32_t protocol_version = 3 << 16;
constexpr std::uint32_t cancel_request = 80877102;
constexpr std::uint32_t tls_request = 80877103;
constexpr std::uint32_t gss_request = 80877104;
constexpr std::uint32_t clear_password = 3;

/// Gives the protocol's version that the client asks for.
Result<std::uint32_t> read_startup(Client& client, Upstream& upstream, Login& login) {
  while (true) {
    Fields packet(TRY(client.read_packet()));
    const std::uint32_t code = packet.int32();
    if (code == cancel_request) {
      upstream.cancel(std::string(packet.rest()));
      return fail(fatal);
    }
    if (code != tls_request && code != gss_request) {
      login.set_parameters(std::string(packet.rest()));
      return code;
    }
    // The site's own TLS carries the conversation.
    TRY(client.tell("N"));
  }
}

Result<> negotiate(Client& client, std::uint32_t version, const Login& login) {
  if (version >> 16 != protocol_version >> 16) {
    return end_with(make_error(sqlstate::not_supported, "unsupported frontend protocol"));
  }
  auto parameters = parameters_of(login);
  if (parameters.contains("replication")) return end_with(make_refusal("a replication connection"));
  if (parameters["user"].empty()) {
    return end_with(make_error(sqlstate::connection_rejected, "no user name was given"));
  }
  std::string unknown;
  std::uint32_t count = 0;
  for (const auto& [name, value] : parameters) {
    if (!name.starts_with("_pq_.")) continue;
    unknown += text(name);
    ++count;
  }
  if (version == protocol_version && count == 0) return {};
  return client.tell(
      frame(reply::negotiate_version, int32(protocol_version) + int32(count) + unknown));
}

}  // namespace

Result<std::unique_ptr<Backend>> log_in(Client& client, Upstream& upstream, Mailbox& mailbox,
                                        Login& login) {
  TRY(negotiate(client, TRY(read_startup(client, upstream, login)), login));
  Result<std::unique_ptr<Backend>> backend = upstream.connect(login, mailbox);
  if (!backend && backend.error().code == ENOKEY) {
    // Each rebuild must log in again, so a proof of the password would not do.
    TRY(client.tell(frame(reply::authentication, int32(clear_password))));
    const Message answer = TRY(client.read());
    if (answer.type() != request::password) return fail(fatal);
    login.set_password(std::string(Fields(answer.body()).text()));
    backend = upstream.connect(login, mailbox);
  }
  if (!backend) return backend;
  login.set_version(notes_version);
  login.set_session(boost::algorithm::hex_lower(random_bytes(16)));
  login.set_cancel_key(int32((*backend)->pid()) + random_bytes(4));
  return backend;
}

}  // namespace perdure::servers::proxy
