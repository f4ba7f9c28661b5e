#include "kernel/objects/internet/loopback.h"

#include "kernel/bytes.h"
#include "kernel/objects/unix_socket.h"
#include "kernel/syscall.h"
#include "kernel/system.h"

namespace perdure::kernel::loopback {
namespace {

/// Above the range from which Linux gives out ports, so that a free one hides no server of the
/// host.
constexpr std::uint16_t first_free_port = 61000;
constexpr std::uint16_t free_ports = UINT16_MAX - first_free_port + 1;

std::string name_of(int family, std::uint16_t port) {
  return '\0' + fmt::format("tcp/{}/", family) + to_bytes(port);
}

/// They are given out in turn, so that a port just closed is refused for a while.
Result<std::uint16_t> find_free_port(const Syscall& call, int family) {
  for (int tries = 0; tries < free_ports; ++tries) {
    const std::uint16_t port = first_free_port + call.system().new_serial() % free_ports;
    if (!is_bound(call, family, port)) return port;
  }
  return fail(EADDRINUSE);
}

}  // namespace

std::string address_of(int family, std::uint16_t port) {
  return to_bytes(sa_family_t{AF_UNIX}) + name_of(family, port);
}

std::uint16_t port_in(std::string_view address) {
  return leading<std::uint16_t>(address.substr(address.size() - sizeof(std::uint16_t))).value_or(0);
}

bool is_bound(const Syscall& call, int family, std::uint16_t port) {
  return call.system().unix_network().bound_to(name_of(family, port)) != nullptr;
}

Result<std::shared_ptr<Socket>> bind(const Syscall& call, int family, std::uint16_t port) {
  if (port == 0) port = TRY(find_free_port(call, family));
  std::shared_ptr<Socket> socket = UnixSocket::make(call, SOCK_STREAM, 0);
  TRY(socket->bind(call, address_of(family, port)));
  return socket;
}

}  // namespace perdure::kernel::loopback
