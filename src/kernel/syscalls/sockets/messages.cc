// Sending and receiving on a socket of any family, with the descriptors that a message may carry.

#include <sys/syscall.h>

#include <algorithm>
#include <climits>

#include "kernel/bytes.h"
#include "kernel/records.h"
#include "kernel/syscalls/families.h"
#include "kernel/syscalls/files/buffers.h"
#include "kernel/syscalls/sockets/arguments.h"
#include "kernel/system.h"
#include "outside/quirks.h"

namespace perdure::kernel {
namespace {

/// Linux's limits on one message.
constexpr std::size_t message_files_max = 253;
constexpr std::size_t control_bytes_max = 128 << 10;
/// A stream is sent in pieces of this size. No socket takes a larger datagram.
constexpr std::size_t piece_bytes_max = 256 << 10;

/// struct msghdr, with the program's addresses as numbers.
struct Header {
  Address name;
  socklen_t name_size;
  Address vector;
  std::uint64_t vector_size;
  Address control;
  std::uint64_t control_size;
  int flags;
};
static_assert(sizeof(Header) == sizeof(msghdr));

/// struct cmsghdr.
struct ControlHeader {
  std::uint64_t size;
  int level;
  int type;
};

Result<Buffers> buffers_of(const Syscall& call, const Header& header) {
  if (header.vector_size > IOV_MAX && !call.has(quirk::unchecked_arguments)) return fail(EMSGSIZE);
  return Buffers::from_vector(call, header.vector, header.vector_size);
}

/// `message` has all but the bytes. Its files go with the first of those.
Result<> send_pieces(const Syscall& call, Socket& socket, const Buffers& buffers,
                     Socket::Message message) {
  files::Memo& memo = call.thread().memo;
  if (socket.type() != SOCK_STREAM && buffers.size() > piece_bytes_max) return fail(EMSGSIZE);
  do {
    TRY(pace(call));
    if (memo.progress() > 0) message.files.clear();
    const std::size_t size = std::min(buffers.size() - memo.progress(), piece_bytes_max);
    message.bytes = TRY(buffers.gather(memo.progress(), size));
    memo.advance(TRY(socket.send(call, message)));
  } while (memo.progress() < buffers.size());
  return {};
}

Reply send(const Syscall& call, Socket& socket, const Buffers& buffers, Socket::Message message,
           int flags) {
  if ((flags & MSG_OOB) != 0) return call.unsupported("urgent data on a socket", EOPNOTSUPP);
  message.has_more = (flags & MSG_MORE) != 0 && !call.has(quirk::fewer_options);
  if (message.has_more && socket.type() == SOCK_DGRAM && socket.family() != AF_UNIX) {
    return call.unsupported("MSG_MORE on a UDP socket", EOPNOTSUPP);
  }
  const files::Memo& memo = call.thread().memo;
  const Result<> sent = send_pieces(call, socket, buffers, std::move(message));
  if (sent) return memo.progress();
  Error error = limit_wait(call, sent.error(), flags, socket.timeouts.send);
  if (error.code == EAGAIN) call.system().io_signals.note_no_room(call.system(), socket, false);
  if (error.code == EPIPE && memo.progress() == 0 && (flags & MSG_NOSIGNAL) == 0) {
    call.raise(SIGPIPE);
  }
  return count_or_error(memo, std::move(error));
}

Reply sys_sendto(Syscall& call, int descriptor, Address buffer, std::size_t size, int flags,
                 Address name, int name_size) {
  const auto socket = TRY(socket_of(call, descriptor));
  std::string address = TRY(read_address(call, name, name_size));
  return send(call, *socket, Buffers(call, {{buffer, size}}), {.address = std::move(address)},
              flags);
}

Result<std::vector<files::FileRef>> files_to_send(const Syscall& call, const Header& header) {
  if (header.control_size > control_bytes_max) return fail(ENOBUFS);
  const std::string bytes = TRY(call.read_bytes(header.control, header.control_size));
  std::vector<files::FileRef> files;
  for (std::string_view rest = bytes; const auto part = leading<ControlHeader>(rest);) {
    if (part->size < sizeof *part || part->size > rest.size()) return fail(EINVAL);
    if (part->level != SOL_SOCKET || part->type != SCM_RIGHTS) {
      return call.unsupported("control message other than SCM_RIGHTS", EINVAL);
    }
    std::string_view numbers = rest.substr(sizeof *part, part->size - sizeof *part);
    for (; const auto number = leading<int>(numbers); numbers.remove_prefix(sizeof(int))) {
      if (files.size() == message_files_max) return fail(EINVAL);
      files.push_back(TRY(call.caller().file(*number)));
    }
    rest.remove_prefix(std::min(rest.size(), CMSG_ALIGN(part->size)));
  }
  return files;
}

Reply sys_sendmsg(Syscall& call, int descriptor, Address header_at, int flags) {
  const auto socket = TRY(socket_of(call, descriptor));
  const auto header = TRY(call.read<Header>(header_at));
  const Buffers buffers = TRY(buffers_of(call, header));
  Socket::Message message;
  message.address = TRY(read_address(call, header.name, static_cast<int>(header.name_size)));
  if (socket->family() == AF_UNIX) {
    message.files = TRY(files_to_send(call, header));
  } else if (header.control_size >= sizeof(ControlHeader) &&
             !call.has(quirk::unreported_unsupported)) {
    return call.unsupported("control message on a TCP or UDP socket", EINVAL);
  }
  return send(call, *socket, buffers, std::move(message), flags);
}

/// Gives the last piece. The thread's Memo counts the bytes that have reached the buffers.
Result<Socket::Message> receive_pieces(const Syscall& call, Socket& socket, const Buffers& buffers,
                                       int flags) {
  files::Memo& memo = call.thread().memo;
  const bool peek = (flags & MSG_PEEK) != 0;
  const bool fills = (flags & MSG_WAITALL) != 0 && socket.type() == SOCK_STREAM && !peek;
  while (true) {
    TRY(pace(call));
    const std::size_t room = TRY(buffers.room(memo.progress(), buffers.size() - memo.progress()));
    Socket::Message message =
        TRY(socket.receive(call, std::min(room, files::transfer_bytes_max), peek));
    const std::string_view kept = std::string_view(message.bytes).substr(0, room);
    TRY(buffers.scatter(memo.progress(), kept));
    memo.advance(kept.size());
    if (!fills || kept.empty() || kept.size() == room || !message.files.empty()) return message;
  }
}

struct Received {
  Socket::Message last_piece;
  /// What the call returns.
  std::uint64_t size = 0;
  bool cut = false;
};

Result<Received> receive(const Syscall& call, int descriptor, const Buffers& buffers, int flags) {
  const auto socket = TRY(socket_of(call, descriptor));
  if ((flags & MSG_OOB) != 0) {
    // EINVAL says that none has come.
    const bool could_have_some =
        socket->type() == SOCK_STREAM && !call.has(quirk::unreported_unsupported);
    return call.unsupported("urgent data on a socket", could_have_some ? EINVAL : EOPNOTSUPP);
  }
  if ((flags & MSG_ERRQUEUE) != 0) return call.unsupported("a socket's error queue", EAGAIN);
  if (socket->type() == SOCK_STREAM && socket->family() != AF_UNIX &&
      !call.has(quirk::unreported_unsupported)) {
    if ((flags & MSG_TRUNC) != 0) return call.unsupported("MSG_TRUNC on a TCP socket", EOPNOTSUPP);
    if ((flags & MSG_WAITALL) != 0 && (flags & MSG_PEEK) != 0) {
      return call.unsupported("MSG_WAITALL with MSG_PEEK on a TCP socket", EOPNOTSUPP);
    }
  }
  const files::Memo& memo = call.thread().memo;
  Result<Socket::Message> piece = receive_pieces(call, *socket, buffers, flags);
  if (!piece) {
    TRY(count_or_error(memo, limit_wait(call, piece.error(), flags, socket->timeouts.receive)));
    return Received{.size = memo.progress()};
  }
  const bool cut = piece->bytes.size() > buffers.size();
  const std::uint64_t size =
      cut && (flags & MSG_TRUNC) != 0 ? piece->bytes.size() : memo.progress();
  return Received{std::move(*piece), size, cut};
}

Reply sys_recvfrom(Syscall& call, int descriptor, Address buffer, std::size_t size, int flags,
                   Address name, Address name_size) {
  const Received received = TRY(receive(call, descriptor, Buffers(call, {{buffer, size}}), flags));
  TRY(give_address(call, received.last_piece.address, name, name_size));
  return received.size;
}

/// Opens as many of the files as the control buffer can name, and updates `header`.
Result<> give_files(const Syscall& call, const std::vector<files::FileRef>& files, Header& header,
                    bool close_on_exec) {
  const std::uint64_t room = std::exchange(header.control_size, 0);
  std::string numbers;
  for (const files::FileRef& file : files) {
    const bool fits = header.control != 0 && CMSG_LEN(numbers.size() + sizeof(int)) <= room;
    const Result<int> number =
        fits ? call.process().descriptors.add(file, close_on_exec) : fail(EMSGSIZE);
    if (!number) {
      header.flags |= MSG_CTRUNC;
      break;
    }
    numbers += to_bytes(*number);
  }
  if (numbers.empty()) return {};
  header.control_size = std::min(room, CMSG_SPACE(numbers.size()));
  const ControlHeader part{CMSG_LEN(numbers.size()), SOL_SOCKET, SCM_RIGHTS};
  return call.write_bytes(header.control, to_bytes(part) + numbers);
}

Reply sys_recvmsg(Syscall& call, int descriptor, Address header_at, int flags) {
  auto header = TRY(call.read<Header>(header_at));
  const Buffers buffers = TRY(buffers_of(call, header));
  const Received received = TRY(receive(call, descriptor, buffers, flags));
  header.flags = (flags & MSG_CMSG_CLOEXEC) | (received.cut ? MSG_TRUNC : 0);
  TRY(give_files(call, received.last_piece.files, header, (flags & MSG_CMSG_CLOEXEC) != 0));
  // Field by field, since a copy's padding is not the program's.
  TRY(call.write(header_at + offsetof(Header, control_size), header.control_size));
  TRY(call.write(header_at + offsetof(Header, flags), header.flags));
  TRY(give_address(call, received.last_piece.address, header.name,
                   header_at + offsetof(Header, name_size)));
  return received.size;
}

/// It sends only the first message, as Linux may. The caller comes back with the rest.
Reply sys_sendmmsg(Syscall& call, int descriptor, Address headers, unsigned count, int flags) {
  if (count == 0) return 0;
  const std::int64_t size = TRY(sys_sendmsg(call, descriptor, headers, flags));
  TRY(call.write(headers + offsetof(mmsghdr, msg_len), static_cast<unsigned>(size)));
  return 1;
}

}  // namespace

void add_message_calls(Table& table) {
  table.add(SYS_sendto, "sendto", sys_sendto);
  table.add(SYS_sendmsg, "sendmsg", sys_sendmsg);
  table.add(SYS_sendmmsg, "sendmmsg", sys_sendmmsg);
  table.add(SYS_recvfrom, "recvfrom", sys_recvfrom);
  table.add(SYS_recvmsg, "recvmsg", sys_recvmsg);
}

}  // namespace perdure::kernel
