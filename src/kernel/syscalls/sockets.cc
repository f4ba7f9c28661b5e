// Making sockets, connecting them, and their options. sockets/messages.cc moves their bytes.

#include <sys/syscall.h>

#include "kernel/bytes.h"
#include "kernel/objects/internet/internet_socket.h"
#include "kernel/objects/internet/route_socket.h"
#include "kernel/objects/unix_socket.h"
#include "kernel/syscalls/families.h"
#include "kernel/syscalls/files/arguments.h"
#include "kernel/syscalls/sockets/arguments.h"
#include "kernel/system.h"
#include "kernel/waiting.h"
#include "outside/quirks.h"

namespace perdure::kernel {
namespace {

static_assert(SOCK_NONBLOCK == O_NONBLOCK && SOCK_CLOEXEC == O_CLOEXEC);
constexpr int open_flags = SOCK_NONBLOCK | SOCK_CLOEXEC;
constexpr int option_bytes_max = 4096;

Result<int> unix_type_of(int type, int protocol) {
  if (protocol != 0 && protocol != PF_UNIX) return fail(EPROTONOSUPPORT);
  type &= ~open_flags;
  if (type != SOCK_STREAM && type != SOCK_DGRAM && type != SOCK_SEQPACKET) {
    return fail(ESOCKTNOSUPPORT);
  }
  return type;
}

/// `type` may hold SOCK_NONBLOCK.
Result<std::shared_ptr<Socket>> make_socket(const Syscall& call, int family, int type,
                                            int protocol) {
  if ((type & ~open_flags) > SOCK_PACKET && !call.has(quirk::unchecked_arguments))
    return fail(EINVAL);
  if (family == AF_UNIX) return UnixSocket::make(call, TRY(unix_type_of(type, protocol)), type);
  if (family == AF_INET || family == AF_INET6) {
    return InternetSocket::make(call, family, type & ~open_flags, protocol, type);
  }
  if (family == AF_NETLINK) {
    if (call.has(quirk::no_interfaces)) return fail(EAFNOSUPPORT);
    return RouteSocket::make(call, type & ~open_flags, protocol, type);
  }
  return call.unsupported(fmt::format("socket of family {}", family), EAFNOSUPPORT);
}

Reply sys_socket(Syscall& call, int family, int type, int protocol) {
  const std::shared_ptr<Socket> socket = TRY(make_socket(call, family, type, protocol));
  return TRY(call.process().descriptors.add(socket, (type & SOCK_CLOEXEC) != 0));
}

Reply sys_socketpair(Syscall& call, int family, int type, int protocol, Address numbers) {
  if ((family != AF_UNIX || (type & ~open_flags) > SOCK_PACKET) &&
      !call.has(quirk::unchecked_arguments)) {
    TRY(make_socket(call, family, type, protocol));
  }
  if (family != AF_UNIX) return fail(EOPNOTSUPP);
  const auto [first, second] = UnixSocket::make_pair(call, TRY(unix_type_of(type, protocol)), type);
  return open_pair(call, first, second, numbers, type);
}

Reply sys_bind(Syscall& call, int descriptor, Address address, int size) {
  const auto socket = TRY(socket_of(call, descriptor));
  return zero_or_error(socket->bind(call, TRY(read_address(call, address, size))));
}

Reply sys_listen(Syscall& call, int descriptor, int backlog) {
  return zero_or_error(TRY(socket_of(call, descriptor))->listen(call, backlog));
}

Reply sys_connect(Syscall& call, int descriptor, Address address, int size) {
  const auto socket = TRY(socket_of(call, descriptor));
  const Result<> connected = socket->connect(call, TRY(read_address(call, address, size)));
  if (connected) return 0;
  return std::unexpected(limit_wait(call, connected.error(), 0, socket->timeouts.send));
}

Reply sys_accept4(Syscall& call, int descriptor, Address address, Address size, int flags) {
  if ((flags & ~open_flags) != 0) return fail(EINVAL);
  const auto socket = TRY(socket_of(call, descriptor));
  // With no descriptor to give it, the connection goes on waiting.
  TRY(call.process().descriptors.next_free());
  const auto accepted = socket->accept(call, flags);
  if (!accepted) {
    return std::unexpected(limit_wait(call, accepted.error(), 0, socket->timeouts.receive));
  }
  TRY(give_address(call, (*accepted)->peer_address().value_or(""), address, size));
  return TRY(call.process().descriptors.add(*accepted, (flags & SOCK_CLOEXEC) != 0));
}

Reply sys_accept(Syscall& call, int descriptor, Address address, Address size) {
  return sys_accept4(call, descriptor, address, size, 0);
}

Reply sys_shutdown(Syscall& call, int descriptor, int how) {
  if (how != SHUT_RD && how != SHUT_WR && how != SHUT_RDWR) return fail(EINVAL);
  const auto socket = TRY(socket_of(call, descriptor));
  return zero_or_error(socket->shut_down(call, how != SHUT_WR, how != SHUT_RD));
}

Reply sys_getsockname(Syscall& call, int descriptor, Address address, Address size) {
  const auto socket = TRY(socket_of(call, descriptor));
  if (address == 0 && !call.has(quirk::unchecked_arguments)) return fail(EFAULT);
  return zero_or_error(give_address(call, socket->own_address(), address, size));
}

Reply sys_getpeername(Syscall& call, int descriptor, Address address, Address size) {
  const auto socket = TRY(socket_of(call, descriptor));
  const std::string peer = TRY(socket->peer_address());
  if (address == 0 && !call.has(quirk::unchecked_arguments)) return fail(EFAULT);
  return zero_or_error(give_address(call, peer, address, size));
}

/// Null unless the option is one of the two timeouts.
Duration* timeout_option(Socket& socket, int level, int name) {
  if (level != SOL_SOCKET) return nullptr;
  if (name == SO_RCVTIMEO) return &socket.timeouts.receive;
  return name == SO_SNDTIMEO ? &socket.timeouts.send : nullptr;
}

Result<std::string> option_of(Socket& socket, int level, int name) {
  if (level == SOL_SOCKET && name == SO_TYPE) return to_bytes(socket.type());
  if (level == SOL_SOCKET && name == SO_DOMAIN) return to_bytes(socket.family());
  const Duration* timeout = timeout_option(socket, level, name);
  return timeout != nullptr ? to_bytes(to_timeval(*timeout)) : socket.option(level, name);
}

Reply sys_getsockopt(Syscall& call, int descriptor, int level, int name, Address value_at,
                     Address size_at) {
  const auto socket = TRY(socket_of(call, descriptor));
  const int room = TRY(call.read<int>(size_at));
  if (room < 0) return fail(EINVAL);
  const int own_level = socket->type() == SOCK_STREAM ? IPPROTO_TCP : IPPROTO_UDP;
  if (socket->family() == AF_INET && level != SOL_SOCKET && level != IPPROTO_IP &&
      level != own_level && !call.has(quirk::unchecked_arguments)) {
    return fail(EOPNOTSUPP);
  }
  const std::string value = TRY(option_of(*socket, level, name)).substr(0, room);
  TRY(call.write_bytes(value_at, value));
  return zero_or_error(call.write(size_at, static_cast<socklen_t>(value.size())));
}

Reply sys_setsockopt(Syscall& call, int descriptor, int level, int name, Address value_at,
                     int size) {
  const auto socket = TRY(socket_of(call, descriptor));
  if (size < 0 || size > option_bytes_max) return fail(EINVAL);
  const std::string value = TRY(call.read_bytes(value_at, size));
  Duration* timeout = timeout_option(*socket, level, name);
  if (timeout == nullptr) return zero_or_error(socket->set_option(call, level, name, value));
  const std::optional<timeval> time = leading<timeval>(value);
  if (!time) return fail(EINVAL);
  if ((time->tv_usec < 0 || time->tv_usec >= 1s / 1us) && !call.has(quirk::unchecked_arguments))
    return fail(EDOM);
  *timeout = TRY(to_duration(*time));
  return 0;
}

}  // namespace

void add_socket_calls(Table& table) {
  table.add(SYS_socket, "socket", sys_socket);
  table.add(SYS_socketpair, "socketpair", sys_socketpair);
  table.add(SYS_bind, "bind", sys_bind);
  table.add(SYS_listen, "listen", sys_listen);
  table.add(SYS_connect, "connect", sys_connect);
  table.add(SYS_accept, "accept", sys_accept);
  table.add(SYS_accept4, "accept4", sys_accept4);
  table.add(SYS_shutdown, "shutdown", sys_shutdown);
  table.add(SYS_getsockname, "getsockname", sys_getsockname);
  table.add(SYS_getpeername, "getpeername", sys_getpeername);
  table.add(SYS_getsockopt, "getsockopt", sys_getsockopt);
  table.add(SYS_setsockopt, "setsockopt", sys_setsockopt);
}

}  // namespace perdure::kernel
