#include "kernel/objects/unix_socket.h"

#include <poll.h>
#include <sys/stat.h>
#include <sys/un.h>

#include <algorithm>

#include "files/tree/status.h"
#include "kernel/bytes.h"
#include "kernel/objects/traffic.h"
#include "kernel/syscall.h"
#include "kernel/syscalls/files/arguments.h"
#include "kernel/system.h"
#include "outside/quirks.h"

namespace perdure::kernel {
namespace {

/// The address of a socket with no name.
std::string unnamed() { return to_bytes(sa_family_t{AF_UNIX}); }

bool is_abstract(std::string_view name) { return name.starts_with('\0'); }

/// A path, or an abstract name with its leading zero byte. Empty if the address has neither.
Result<std::string> name_in(std::string_view address) {
  if (leading<sa_family_t>(address) != AF_UNIX || address.size() > sizeof(sockaddr_un)) {
    return fail(EINVAL);
  }
  const std::string_view name = address.substr(sizeof(sa_family_t));
  return std::string(is_abstract(name) ? name : name.substr(0, name.find('\0')));
}

/// What a name stands for. A path stands for its inode, which outlasts a rename.
Result<std::string> place_of(const Syscall& call, const std::string& name) {
  if (name.empty()) return fail(EINVAL);
  if (is_abstract(name)) return name;
  const files::Status status = TRY(call.vfs().stat(call.caller(), {name}));
  if (!call.has(quirk::lax_permissions) && S_ISSOCK(status.mode))
    TRY(files::check_owner_access(status, W_OK));
  if (!S_ISSOCK(status.mode)) return fail(ECONNREFUSED);
  return fmt::format("{}:{}", status.device, status.inode);
}

void point_at(UnixEndpoint& endpoint, const UnixEndpoint& peer) {
  endpoint.state.set_peer(peer.state.id());
  endpoint.state.set_peer_address(peer.state.address());
  endpoint.state.set_peer_process(peer.state.process());
  endpoint.note_change();
}

void join(UnixEndpoint& one, UnixEndpoint& other) {
  point_at(one, other);
  point_at(other, one);
}

}  // namespace

std::shared_ptr<UnixSocket> UnixSocket::make(const Syscall& call, int type, int flags) {
  UnixEndpoint& endpoint = call.system().unix_network().open(type, call.process().id);
  return std::make_shared<UnixSocket>(call.system(), endpoint, flags);
}

UnixSocket::Pair UnixSocket::make_pair(const Syscall& call, int type, int flags) {
  Pair pair{make(call, type, flags), make(call, type, flags)};
  join(pair.first->endpoint_, pair.second->endpoint_);
  return pair;
}

void UnixSocket::add_kind(files::Restorer& restorer, System& system) {
  restorer.add_kind("unix-socket", [&](const files::SavedFile& file) -> Result<files::FileRef> {
    const auto saved = TRY(files::parse_saved<SavedUnixSocket>(file.state()));
    UnixEndpoint* endpoint = system.unix_network().find(saved.id());
    if (endpoint == nullptr) return fail(EBADMSG, "a socket in the checkpoint is damaged");
    auto socket = std::make_shared<UnixSocket>(system, *endpoint, file.flags());
    socket->timeouts = {Duration{saved.receive_timeout_ns()}, Duration{saved.send_timeout_ns()}};
    return socket;
  });
}

UnixSocket::UnixSocket(System& system, UnixEndpoint& endpoint, int flags)
    : Socket(flags),
      system_(system),
      network_(system.unix_network()),
      endpoint_(endpoint),
      id_(endpoint.state.id()) {}

void UnixSocket::reset_peer() {
  const UnixEndpoint* own = network_.find(id_);
  if (own != nullptr && peer() != nullptr) peer()->state.set_error(ECONNRESET);
}

Result<> UnixSocket::bind(const Syscall& call, std::string_view address) {
  std::string name = TRY(name_in(address));
  if (!state().address().empty()) return fail(EINVAL);
  // Linux picks an abstract name for a socket that asks for none.
  if (name.empty()) name = '\0' + fmt::format("{:05x}", id_);
  if (is_abstract(name)) {
    if (network_.bound_to(name) != nullptr) return fail(EADDRINUSE);
    state().set_place(name);
    state().set_address(unnamed() + name);
    return {};
  }
  const Result<files::Status> made = make_special(call, {name}, S_IFSOCK | ACCESSPERMS);
  if (!made) return made.error().code == EEXIST ? fail(EADDRINUSE) : std::unexpected(made.error());
  state().set_place(fmt::format("{}:{}", made->device, made->inode));
  state().set_address(unnamed() + name + '\0');
  return {};
}

Result<> UnixSocket::listen(const Syscall& call, int backlog) {
  if (type() == SOCK_DGRAM) return fail(EOPNOTSUPP);
  if (state().address().empty() || state().peer() != 0) return fail(EINVAL);
  state().set_backlog(std::min<std::size_t>(static_cast<unsigned>(backlog), socket_messages_max));
  state().set_process(call.process().id);
  return {};
}

Result<> UnixSocket::check_is_heard_by(const UnixEndpoint& target) const {
  const std::uint64_t its_peer = target.state.peer();
  return its_peer == 0 || its_peer == id_ || system_.has(quirk::simple_sockets) ? Result<>{}
                                                                                : fail(EPERM);
}

Result<UnixEndpoint*> UnixSocket::look_up(const Syscall& call, std::string_view address) const {
  UnixEndpoint* target = network_.bound_to(TRY(place_of(call, TRY(name_in(address)))));
  if (target == nullptr) return fail(ECONNREFUSED);
  if (target->state.type() != type()) return fail(EPROTOTYPE);
  if (type() == SOCK_DGRAM) TRY(check_is_heard_by(*target));
  return target;
}

Result<> UnixSocket::connect(const Syscall& call, std::string_view address) {
  if (type() == SOCK_DGRAM && leading<sa_family_t>(address) == AF_UNSPEC &&
      !call.has(quirk::fewer_options)) {
    state().clear_peer();
    return {};
  }
  UnixEndpoint& target = *TRY(look_up(call, address));
  if (type() == SOCK_DGRAM) {
    point_at(endpoint_, target);
    return {};
  }
  if (!target.state.has_backlog() || target.state.input_shut()) return fail(ECONNREFUSED);
  if (state().peer() != 0) return fail(EISCONN);
  if (state().has_backlog()) return fail(EINVAL);
  if (target.inbox.size() > target.state.backlog()) return not_ready();

  const std::shared_ptr<UnixSocket> accepted = make(call, type(), 0);
  TRY(network_.deliver(target, {.files = {accepted}}));
  accepted->state().set_address(target.state.address());
  accepted->state().set_is_tcp(target.state.is_tcp());
  accepted->state().set_process(target.state.process());
  state().set_process(call.process().id);
  join(endpoint_, accepted->endpoint_);
  return {};
}

Result<std::shared_ptr<Socket>> UnixSocket::accept(const Syscall&, int flags) {
  if (type() == SOCK_DGRAM) return fail(EOPNOTSUPP);
  if (!state().has_backlog()) return fail(EINVAL);
  if (endpoint_.inbox.empty()) return state().input_shut() ? fail(EINVAL) : not_ready();
  const files::FileRef accepted = network_.take(endpoint_, 0).files.at(0);
  accepted->set_status_flags(flags);
  return std::dynamic_pointer_cast<Socket>(accepted);
}

Result<> UnixSocket::shut_down(const Syscall&, bool input, bool output) {
  const auto shut = [](UnixEndpoint& endpoint, bool its_input, bool its_output) {
    if (its_input) endpoint.state.set_input_shut(true);
    if (its_output) endpoint.state.set_output_shut(true);
    endpoint.note_change();
  };
  if (output) uncork();
  shut(endpoint_, input, output);
  if (peer() != nullptr && type() != SOCK_DGRAM) shut(*peer(), output, input && !state().is_tcp());
  return {};
}

std::string UnixSocket::own_address() const {
  return state().address().empty() ? unnamed() : state().address();
}

Result<std::string> UnixSocket::peer_address() const {
  if (state().peer() == 0) return fail(ENOTCONN);
  return state().peer_address().empty() ? unnamed() : state().peer_address();
}

Result<std::size_t> UnixSocket::send_to_peer(Message message, bool is_corked) {
  if (state().peer() == 0) return fail(ENOTCONN);
  UnixEndpoint* target = peer();
  const bool has_left =
      target == nullptr || (target->state.input_shut() && target->state.output_shut());
  if (state().is_tcp() && has_left && !state().output_shut()) {
    if (message.bytes.empty()) return 0;
    // These bytes draw the reset.
    state().set_output_shut(true);
    endpoint_.note_change();
    return std::min(message.bytes.size(), socket_bytes_max);
  }
  if (target == nullptr) return fail(type() == SOCK_DGRAM ? ECONNREFUSED : EPIPE);
  return send_to(*target, std::move(message), is_corked);
}

Result<> UnixSocket::report_reset(const files::Memo& memo) {
  if (!state().is_tcp() || state().error() == 0) return {};
  // A call that has sent some bytes gives their count, and leaves the error to the next.
  return fail(memo.progress() == 0 ? take_error() : state().error());
}

Result<std::size_t> UnixSocket::send(const Syscall& call, const Message& message) {
  if (message.address.empty() || type() == SOCK_SEQPACKET) {
    return send_to_peer(message);
  }
  if (type() == SOCK_STREAM) return fail(state().peer() != 0 ? EISCONN : EOPNOTSUPP);
  return send_to(*TRY(look_up(call, message.address)), message);
}

Result<std::size_t> UnixSocket::write(files::Memo& memo, std::string_view bytes, files::Offset) {
  TRY(report_reset(memo));
  return send_to_peer({std::string(bytes.substr(0, socket_bytes_max + 1))});
}

Result<std::size_t> UnixSocket::write_corked(const files::Memo& memo, std::string_view bytes) {
  TRY(report_reset(memo));
  return send_to_peer({std::string(bytes.substr(0, socket_bytes_max))},
                      !system_.has(quirk::simple_sockets));
}

void UnixSocket::uncork() {
  if (peer() != nullptr) network_.uncork(*peer());
}

Result<std::size_t> UnixSocket::send_to(UnixEndpoint& target, Message message, bool is_corked) {
  if (state().output_shut() || (target.state.input_shut() && !state().is_tcp())) return fail(EPIPE);
  if (type() == SOCK_DGRAM) TRY(check_is_heard_by(target));
  if (type() == SOCK_STREAM) {
    if (message.bytes.empty()) return 0;
    if (message.bytes.size() > target.room()) {
      system_.io_signals.note_no_room(system_, *this, (flags() & O_NONBLOCK) == 0);
      message.bytes.resize(target.room());
    }
  }
  const std::size_t size = message.bytes.size();
  if (size > socket_bytes_max) return fail(EMSGSIZE);
  if (target.room() < std::max<std::size_t>(size, 1)) return not_ready();
  message.address = state().address();
  TRY(is_corked ? network_.cork(target, message.bytes, system_.outside().time.read_clocks().running)
                : network_.deliver(target, std::move(message)));
  note_write(system_, *target.state.mutable_traffic());
  return size;
}

Result<Socket::Message> UnixSocket::receive(const Syscall&, std::size_t size, bool peek) {
  return next_message(size, peek);
}

Result<std::string> UnixSocket::read(files::Memo&, std::size_t size, files::Offset) {
  return TRY(next_message(size, false)).bytes.substr(0, size);
}

Result<Socket::Message> UnixSocket::next_message(std::size_t size, bool peek) {
  if (type() != SOCK_DGRAM && state().peer() == 0) {
    return fail(type() == SOCK_STREAM ? EINVAL : ENOTCONN);
  }
  if (endpoint_.inbox.empty()) {
    if (const int error = take_error(); error != 0) return fail(error);
    if (state().input_shut()) return Message{};
    system_.io_signals.note_no_input(system_, *this);
    return not_ready();
  }
  if (type() != SOCK_STREAM) size = socket_bytes_max;
  if (!peek) {
    if (type() == SOCK_DGRAM && !system_.has(quirk::lost_wake_ups))
      network_.tell_senders(endpoint_);
    note_read(system_, *state().mutable_traffic());
    return network_.take(endpoint_, size);
  }
  const Message& first = endpoint_.inbox.front();
  return Message{first.bytes.substr(0, size), first.address, first.files};
}

int UnixSocket::take_error() {
  const int error = state().error();
  state().clear_error();
  return error;
}

Result<std::string> UnixSocket::option(int level, int name) {
  if (level != SOL_SOCKET) return fail(EOPNOTSUPP);
  switch (name) {
    case SO_ERROR:
      return to_bytes(take_error());
    case SO_ACCEPTCONN:
      return to_bytes<int>(state().has_backlog() ? 1 : 0);
    case SO_PROTOCOL:
      return to_bytes(0);
    case SO_REUSEADDR:
    case SO_KEEPALIVE:
      return to_bytes<int>((state().switches() >> name) & 1);
    case SO_SNDBUF:
    case SO_RCVBUF:
      return to_bytes<int>(socket_bytes_max);
    case SO_PEERCRED:
      return to_bytes(ucred{state().peer_process(), system_.spec().uid(), system_.spec().gid()});
    default:
      return fail(ENOPROTOOPT);
  }
}

Result<> UnixSocket::set_option(const Syscall& call, int level, int name, std::string_view value) {
  if (level != SOL_SOCKET) return fail(EOPNOTSUPP);
  // A buffer's size is a hint, and the others mean nothing to this family.
  constexpr std::array harmless{SO_SNDBUF, SO_RCVBUF, SO_REUSEADDR, SO_KEEPALIVE, SO_LINGER};
  if (std::ranges::count(harmless, name) == 0)
    return call.unsupported(fmt::format("option {} of an AF_UNIX socket", name), ENOPROTOOPT);
  if (call.has(quirk::simple_sockets)) return {};
  const std::optional<int> number = leading<int>(value);
  if (!number) return fail(EINVAL);
  const std::uint64_t bit = std::uint64_t{1} << name;
  state().set_switches(*number != 0 ? state().switches() | bit : state().switches() & ~bit);
  return {};
}

Result<files::Status> UnixSocket::stat(files::Memo&) {
  return files::Status{.inode = id_, .mode = S_IFSOCK | ACCESSPERMS};
}

int UnixSocket::poll() {
  int events = endpoint_.inbox.empty() ? 0 : POLLIN | POLLRDNORM;
  if (state().has_backlog() && !state().input_shut()) return events;
  // As on Linux, a writer is woken only once there is plenty of room.
  if (peer() == nullptr || peer()->room() >= socket_bytes_max / 4) events |= POLLOUT | POLLWRNORM;
  if (state().input_shut()) events |= POLLIN | POLLRDNORM | POLLRDHUP;
  if (state().input_shut() && state().output_shut()) events |= POLLHUP;
  if (type() != SOCK_DGRAM && state().peer() == 0) events |= POLLHUP;
  return state().error() != 0 ? events | POLLERR : events;
}

Result<std::uint64_t> UnixSocket::bytes_ready(files::Memo&) {
  if (type() != SOCK_DGRAM || endpoint_.inbox.empty()) return endpoint_.inbox_bytes;
  return endpoint_.inbox.front().bytes.size();
}

std::uint64_t UnixSocket::changes() const { return state().changes(); }

std::optional<std::uint64_t> UnixSocket::edges(int events) const {
  const bool has_lost_reader = type() == SOCK_DGRAM && state().peer() != 0 && peer() == nullptr &&
                               (events & POLLOUT) != 0 && !system_.has(quirk::lost_wake_ups);
  return edges_among(changes() + (has_lost_reader ? 1 : 0), state().edges(), events);
}

std::string UnixSocket::name() const { return fmt::format("socket:[{}]", id_); }

std::string UnixSocket::save(files::Saver&) const {
  SavedUnixSocket saved;
  saved.set_id(id_);
  saved.set_receive_timeout_ns(timeouts.receive.count());
  saved.set_send_timeout_ns(timeouts.send.count());
  return saved.SerializeAsString();
}

}  // namespace perdure::kernel
