#include "calls/open_database.h"

#include <arpa/inet.h>

#include <cstring>

#include "net/socket.h"

namespace perdure::calls {
namespace {

/// IPv4 is held as IPv6 maps it.
sockaddr_in6 widen(std::string_view bytes) {
  sockaddr_in6 wide{};
  bytes.copy(reinterpret_cast<char*>(&wide), sizeof wide);
  if (wide.sin6_family != AF_INET) return wide;
  sockaddr_in6 mapped{.sin6_family = AF_INET6, .sin6_port = wide.sin6_port};
  mapped.sin6_addr.s6_addr32[2] = htonl(0xffff);
  bytes.copy(reinterpret_cast<char*>(&mapped.sin6_addr.s6_addr32[3]), sizeof(in_addr),
             offsetof(sockaddr_in, sin_addr));
  return mapped;
}

sockaddr_in6 widen(const net::Endpoint& endpoint) {
  return widen({reinterpret_cast<const char*>(&endpoint.address), endpoint.size});
}

bool is_loopback(const in6_addr& host) {
  // Linux takes the wildcard for loopback.
  const std::uint32_t last = ntohl(host.s6_addr32[3]);
  return IN6_IS_ADDR_LOOPBACK(&host) || IN6_IS_ADDR_UNSPECIFIED(&host) ||
         (IN6_IS_ADDR_V4MAPPED(&host) && (last == INADDR_ANY || last >> 24 == IN_LOOPBACKNET));
}

/// Only this machine's own addresses can be bound. If that cannot be tried, it is taken for one.
bool is_local(sockaddr_in6 host) {
  if (is_loopback(host.sin6_addr)) return true;
  host.sin6_port = 0;
  const bool is_v4 = IN6_IS_ADDR_V4MAPPED(&host.sin6_addr);
  const sockaddr_in v4{.sin_family = AF_INET, .sin_addr = {host.sin6_addr.s6_addr32[3]}};
  const Fd socket(::socket(is_v4 ? AF_INET : AF_INET6, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  if (!socket) return errno != EAFNOSUPPORT;
  const int bound = is_v4 ? ::bind(socket.get(), reinterpret_cast<const sockaddr*>(&v4), sizeof v4)
                          : ::bind(socket.get(), reinterpret_cast<sockaddr*>(&host), sizeof host);
  return bound == 0 || errno != EADDRNOTAVAIL;
}

}  // namespace

names::OpenDatabase describe_open_database(const io::Address& database, const io::Address& server) {
  names::OpenDatabase described;
  described.set_port(database.port);
  in6_addr host = widen(net::parse_endpoint(database.host).value_or(net::Endpoint{})).sin6_addr;
  if (is_loopback(host)) {
    described.set_is_on_loopback(true);
    // If this fails, every node takes it for its own machine.
    if (const auto machine = net::resolve(server.host)) host = widen(*machine).sin6_addr;
  }
  described.set_machine(reinterpret_cast<const char*>(&host), sizeof host);
  return described;
}

bool may_reach(std::string_view peer, const names::OpenDatabase& database) {
  const sockaddr_in6 target = widen(peer);
  if (ntohs(target.sin6_port) != database.port()) return false;
  sockaddr_in6 machine{.sin6_family = AF_INET6};
  database.machine().copy(reinterpret_cast<char*>(&machine.sin6_addr), sizeof machine.sin6_addr);
  if (!database.is_on_loopback() && IN6_ARE_ADDR_EQUAL(&target.sin6_addr, &machine.sin6_addr)) {
    return true;
  }
  return is_local(machine) && is_local(target);
}

}  // namespace perdure::calls
