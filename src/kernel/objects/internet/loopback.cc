#include "kernel/objects/internet/loopback.h"

#include "kernel/bytes.h"
#include "kernel/objects/unix_socket.h"
#include "kernel/syscall.h"
#include "kernel/system.h"
#include "outside/quirks.h"

namespace perdure::kernel::loopback {
namespace {

/// Above the range from which Linux gives out ports, so that a free one hides no server of the
/// host.
constexpr std::uint16_t first_free_port = 61000;
constexpr std::uint16_t free_ports = UINT16_MAX - first_free_port + 1;

constexpr std::string_view name_start("\0tcp/", 5);
constexpr std::string_view both_families = "both";

/// After the family come nothing for a wildcard, `both_families` or a sockaddr, and then the port.
std::string name_of(const Binding& binding) {
  const InternetAddress& address = binding.address;
  const std::string host = binding.takes_both_families ? std::string(both_families)
                           : address.is_any()          ? ""
                                                       : address.bytes();
  return fmt::format("{}{}/{}{}", name_start, address.family(), host, to_bytes(address.port()));
}

std::optional<Binding> binding_in(std::string_view name) {
  for (const int family : {AF_INET, AF_INET6}) {
    const std::string start = fmt::format("{}{}/", name_start, family);
    if (!name.starts_with(start) || name.size() < start.size() + sizeof(std::uint16_t)) continue;
    const std::size_t port_at = name.size() - sizeof(std::uint16_t);
    const std::string_view host = name.substr(start.size(), port_at - start.size());
    Binding binding{InternetAddress::parse(family, host).value_or(InternetAddress::any(family)),
                    host == both_families};
    binding.address.set_port(*leading<std::uint16_t>(name.substr(port_at)));
    return binding;
  }
  return std::nullopt;
}

std::string address_of(std::string_view name) {
  return to_bytes(sa_family_t{AF_UNIX}).append(name);
}
std::string_view name_in(std::string_view address) { return address.substr(sizeof(sa_family_t)); }

bool overlap(const Binding& one, const Binding& other) {
  if (one.address.port() != other.address.port()) return false;
  if (one.takes_both_families || other.takes_both_families) return true;
  return one.address.family() == other.address.family() &&
         (one.address.is_any() || other.address.is_any() ||
          one.address.bytes() == other.address.bytes());
}

/// The stand-in that shares an address with `wanted`, or null.
const UnixEndpoint* find_overlap(const Syscall& call, const Binding& wanted) {
  const std::string port = to_bytes(wanted.address.port());
  return call.system().unix_network().bound_to([&](std::string_view place) {
    const std::optional<Binding> bound = place.ends_with(port) ? binding_in(place) : std::nullopt;
    return bound && overlap(*bound, wanted);
  });
}

/// They are given out in turn, so that a port just closed is refused for a while.
Result<> take_free_port(const Syscall& call, Binding& binding) {
  for (int tries = 0; tries < free_ports; ++tries) {
    binding.address.set_port(first_free_port + call.system().new_serial() % free_ports);
    if (find_overlap(call, binding) == nullptr) return {};
  }
  return fail(EADDRINUSE);
}

UnixEndpoint& end_of(const Syscall& call, const Socket& stand_in) {
  return *call.system().unix_network().bound_to(name_in(stand_in.own_address()));
}

/// Each end gets the one address of its binding that this connection uses.
void name_ends(SavedUnixEndpoint& client, SavedUnixEndpoint& server, const InternetAddress& peer) {
  InternetAddress own = address_in(client.address());
  if (own.family() != peer.family()) own = InternetAddress::loopback(peer.family(), own.port());
  client.set_address(address_of(name_of({own})));
  server.set_address(address_of(name_of({peer})));
  client.set_peer_address(server.address());
  server.set_peer_address(client.address());
}

}  // namespace

InternetAddress address_in(std::string_view stand_in) {
  const InternetAddress address = binding_in(name_in(stand_in)).value().address;
  return address.is_any() ? InternetAddress::loopback(address.family(), address.port()) : address;
}

bool is_bound(const Syscall& call, const InternetAddress& address) {
  return find_overlap(call, {address}) != nullptr;
}

Result<std::shared_ptr<Socket>> bind(const Syscall& call, Binding binding) {
  if (call.has(quirk::loopback_by_port)) {
    const std::uint16_t port = binding.address.port();
    binding = {InternetAddress::any(binding.address.family())};
    binding.address.set_port(port);
  }
  if (binding.address.port() == 0) TRY(take_free_port(call, binding));
  std::shared_ptr<Socket> socket = UnixSocket::make(call, SOCK_STREAM, 0);
  if (find_overlap(call, binding) != nullptr) return fail(EADDRINUSE);
  TRY(socket->bind(call, address_of(name_of(binding))));
  end_of(call, *socket).state.set_is_tcp(!call.has(quirk::hasty_broken_connections));
  return socket;
}

Result<> connect(const Syscall& call, Socket& socket, const InternetAddress& peer) {
  const UnixEndpoint* listener = find_overlap(call, {peer});
  if (listener == nullptr) return fail(ECONNREFUSED);
  TRY(socket.connect(call, listener->state.address()));
  if (call.has(quirk::loopback_by_port)) return {};
  SavedUnixEndpoint& client = end_of(call, socket).state;
  name_ends(client, call.system().unix_network().find(client.peer())->state, peer);
  return {};
}

std::uint64_t connect_to_kernel(const Syscall& call, Socket& socket, const InternetAddress& peer) {
  UnixEndpoint& client = end_of(call, socket);
  SavedUnixEndpoint& server = call.system().unix_network().open(SOCK_STREAM, 0).state;
  client.state.set_peer(server.id());
  server.set_peer(client.state.id());
  name_ends(client.state, server, peer);
  client.note_change();
  return server.id();
}

}  // namespace perdure::kernel::loopback
