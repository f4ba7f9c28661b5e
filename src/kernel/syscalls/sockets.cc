// The only sockets are the ends of a socket pair. Nothing else can be reached.

#include <sys/socket.h>
#include <sys/syscall.h>

#include "kernel/objects/channel.h"
#include "kernel/syscalls/families.h"
#include "kernel/system.h"

namespace perdure::kernel {
namespace {

Result<std::shared_ptr<ChannelEnd>> socket_of(const Syscall& call, int descriptor) {
  auto end = std::dynamic_pointer_cast<ChannelEnd>(TRY(call.caller().file(descriptor)));
  if (!end || !end->is_socket()) return fail(ENOTSOCK);
  return end;
}

/// Fills a buffer whose size the program passes by address, and tells it the full size.
template <typename T>
Reply give_sized(const Syscall& call, const T& value, Address buffer, Address size_at) {
  const auto room = TRY(call.read<socklen_t>(size_at));
  const std::string_view bytes(reinterpret_cast<const char*>(&value), sizeof value);
  TRY(call.write_bytes(buffer, bytes.substr(0, room)));
  TRY(call.write(size_at, socklen_t{sizeof value}));
  return 0;
}

template <typename T>
Result<T> honouring_dont_wait(int flags, Result<T> result) {
  if (!result && result.error().code == files::waiting_code && (flags & MSG_DONTWAIT) != 0) {
    return fail(EAGAIN);
  }
  return result;
}

Reply sys_socket(Syscall& call, int family) {
  // The C library tries these by itself, for nscd and to list addresses, and does without.
  if (family == AF_UNIX || family == AF_NETLINK) return fail(EAFNOSUPPORT);
  return call.unsupported("system call socket", EAFNOSUPPORT);
}

Reply sys_sendto(Syscall& call, int descriptor, Address buffer, std::size_t size, int flags,
                 Address destination) {
  const auto socket = TRY(socket_of(call, descriptor));
  if (destination != 0) return fail(EISCONN);
  files::Memo& memo = call.thread().memo;
  while (memo.progress() < size) {
    const std::size_t piece = std::min(size - memo.progress(), channel_bytes_max);
    const std::string bytes = TRY(call.read_bytes(buffer + memo.progress(), piece));
    const auto taken = honouring_dont_wait(flags, socket->write(memo, bytes, {}));
    if (!taken && !files::must_run_again(taken.error())) {
      if (memo.progress() > 0) break;
      if (taken.error().code == EPIPE && (flags & MSG_NOSIGNAL) == 0) call.raise(SIGPIPE);
    }
    memo.advance(TRY(taken));
  }
  return memo.progress();
}

Reply sys_recvfrom(Syscall& call, int descriptor, Address buffer, std::size_t size, int flags,
                   Address source, Address source_size) {
  const auto socket = TRY(socket_of(call, descriptor));
  if ((flags & (MSG_OOB | MSG_WAITALL)) != 0) {
    return call.unsupported("recv with MSG_OOB or MSG_WAITALL", EOPNOTSUPP);
  }
  const std::string bytes = TRY(honouring_dont_wait(flags, socket->peek(size)));
  TRY(call.write_bytes(buffer, bytes));
  if (source != 0) TRY(call.write(source_size, socklen_t{0}));
  if ((flags & MSG_PEEK) == 0) TRY(socket->read(call.thread().memo, bytes.size(), {}));
  return bytes.size();
}

Reply sys_shutdown(Syscall& call, int descriptor, int how) {
  if (how != SHUT_RD && how != SHUT_WR && how != SHUT_RDWR) return fail(EINVAL);
  TRY(socket_of(call, descriptor))->shut(how != SHUT_WR, how != SHUT_RD);
  return 0;
}

/// Neither end has a name.
Reply sys_getsockname(Syscall& call, int descriptor, Address name, Address size) {
  TRY(socket_of(call, descriptor));
  return give_sized(call, sa_family_t{AF_UNIX}, name, size);
}

Reply sys_getsockopt(Syscall& call, int descriptor, int level, int option, Address value,
                     Address size) {
  TRY(socket_of(call, descriptor));
  if (level != SOL_SOCKET) return fail(EOPNOTSUPP);
  switch (option) {
    case SO_TYPE:
      return give_sized<int>(call, SOCK_STREAM, value, size);
    case SO_DOMAIN:
      return give_sized<int>(call, AF_UNIX, value, size);
    case SO_ERROR:
    case SO_PROTOCOL:
      return give_sized<int>(call, 0, value, size);
    case SO_SNDBUF:
    case SO_RCVBUF:
      return give_sized<int>(call, channel_bytes_max, value, size);
    default:
      return fail(ENOPROTOOPT);
  }
}

Reply sys_setsockopt(Syscall& call, int descriptor, int level, int option) {
  TRY(socket_of(call, descriptor));
  if (level != SOL_SOCKET) return fail(EOPNOTSUPP);
  // A buffer's size is a hint.
  if (option != SO_SNDBUF && option != SO_RCVBUF) return fail(ENOPROTOOPT);
  return 0;
}

}  // namespace

void add_socket_calls(Table& table) {
  table.add(SYS_socket, "socket", sys_socket);
  table.add(SYS_sendto, "sendto", sys_sendto);
  table.add(SYS_recvfrom, "recvfrom", sys_recvfrom);
  table.add(SYS_shutdown, "shutdown", sys_shutdown);
  table.add(SYS_getsockname, "getsockname", sys_getsockname);
  table.add(SYS_getpeername, "getpeername", sys_getsockname);
  table.add(SYS_getsockopt, "getsockopt", sys_getsockopt);
  table.add(SYS_setsockopt, "setsockopt", sys_setsockopt);
}

}  // namespace perdure::kernel
