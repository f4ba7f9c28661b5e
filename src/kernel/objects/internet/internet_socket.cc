#include "kernel/objects/internet/internet_socket.h"

#include <netinet/tcp.h>
#include <poll.h>
#include <sys/stat.h>

#include "kernel/bytes.h"
#include "kernel/objects/internet/loopback.h"
#include "kernel/objects/internet/options.h"
#include "kernel/objects/unix_socket.h"
#include "kernel/syscall.h"
#include "kernel/system.h"
#include "outside/quirks.h"

namespace perdure::kernel {
namespace {

/// Keeps these sockets' inodes apart from those of AF_UNIX.
constexpr std::uint64_t first_inode = 1ULL << 31;

int protocol_of(int type) { return type == SOCK_STREAM ? IPPROTO_TCP : IPPROTO_UDP; }

bool is_waiting(const auto& result) {
  return !result && result.error().code == files::waiting_code;
}

/// A UDP socket is opened at once as far as the program can tell.
Result<> await_briefly(Line& line) {
  const Result<> opened = line.check_open();
  return is_waiting(opened) ? files::blocked() : opened;
}

}  // namespace

Result<std::shared_ptr<InternetSocket>> InternetSocket::make(const Syscall& call, int family,
                                                             int type, int protocol, int flags) {
  if ((type != SOCK_STREAM && type != SOCK_DGRAM) ||
      (protocol != 0 && protocol != protocol_of(type))) {
    return call.unsupported("internet socket other than TCP and UDP", EPROTONOSUPPORT);
  }
  SavedInternetSocket state;
  state.set_inode(first_inode + call.system().new_serial());
  state.set_family(family);
  state.set_type(type);
  return std::make_shared<InternetSocket>(call.system(), std::move(state), flags);
}

InternetSocket::~InternetSocket() {
  stop_publishing();
  if (inner_ && state_.resets_at_close()) stand_in().reset_peer();
  if (line_ && state_.resets_at_close()) line_->abort_at_close();
}

UnixSocket& InternetSocket::stand_in() const { return dynamic_cast<UnixSocket&>(*inner_); }

template <typename T>
Result<T> InternetSocket::if_ready(Result<T> result) const {
  return is_waiting(result) ? not_ready() : std::move(result);
}

bool InternetSocket::is_listening() const {
  return inner_ && inner_->option(SOL_SOCKET, SO_ACCEPTCONN) == to_bytes(1);
}

bool InternetSocket::is_on(int level, int name) const {
  return leading<int>(kept_option(state_, level, name).value_or("")).value_or(0) != 0;
}

bool InternetSocket::wants_queued_errors() const {
  return is_on(IPPROTO_IP, IP_RECVERR) || is_on(IPPROTO_IPV6, IPV6_RECVERR);
}

std::optional<InternetAddress> InternetSocket::inside(const Syscall& call,
                                                      const InternetAddress& given) const {
  const bool keeps_family =
      call.has(quirk::loopback_by_port) ||
      (given.plain().family() != family() && is_on(IPPROTO_IPV6, IPV6_V6ONLY));
  const InternetAddress address = keeps_family ? given : given.plain();
  return address.is_any() || address.is_loopback() ? std::optional(address) : std::nullopt;
}

Result<> InternetSocket::bind_inside(const Syscall& call, const InternetAddress& own) {
  const bool takes_both =
      own.family() == AF_INET6 && own.is_any() && !is_on(IPPROTO_IPV6, IPV6_V6ONLY);
  const auto bound = loopback::bind(call, {own, takes_both});
  if (!bound && is_on(SOL_SOCKET, SO_REUSEPORT)) {
    return call.unsupported("sharing of a port with SO_REUSEPORT", bound.error().code);
  }
  inner_ = TRY(bound);
  return {};
}

Result<> InternetSocket::bind(const Syscall& call, std::string_view address) {
  InternetAddress own = TRY(InternetAddress::parse(family(), address));
  if (!state_.bound_address().empty() || line_ || inner_) return fail(EINVAL);
  // A process moves between machines, so none of their addresses is its own.
  const std::optional<InternetAddress> place = inside(call, own);
  if (!place) return fail(EADDRNOTAVAIL);
  if (is_stream()) {
    TRY(bind_inside(call, *place));
    state_.set_has_chosen_port(own.port() != 0);
    own.set_port(loopback::address_in(inner_->own_address()).port());
  } else if (own.port() != 0 || !own.is_any()) {
    return call.unsupported("bind of a UDP socket to a port or an address", EADDRNOTAVAIL);
  }
  state_.set_bound_address(own.bytes());
  return {};
}

Result<> InternetSocket::listen(const Syscall& call, int backlog) {
  if (!is_stream()) return fail(EOPNOTSUPP);
  if (!inner_) TRY(bind(call, InternetAddress::any(family()).bytes()));
  const InternetAddress own = TRY(InternetAddress::parse(family(), own_address()));
  const bool is_published = own.port() == call.system().spec().publication().port();
  if (own.is_any() && !is_published) {
    call.system().report_unsupported("listening for connections from outside the process");
  }
  // A real handshake would finish without the listener, so a short queue must not hold it up.
  TRY(inner_->listen(call, std::max(backlog, SOMAXCONN)));
  state_.set_is_published(is_published);
  return {};
}

bool InternetSocket::has_caller() {
  if (incoming_) {
    const Result<> opened = incoming_->check_open();
    if (opened || is_waiting(opened)) return opened.has_value();
    // A resume has ended the wait.
    take_incoming();
  }
  if (!state_.is_published()) return false;
  // If the table of calls is full, each answer brings another try.
  if (auto next = Line::accept(system_)) incoming_ = std::move(*next);
  return false;
}

Result<std::unique_ptr<Line>> InternetSocket::take_caller() {
  std::unique_ptr<Line> line = take_incoming();
  has_caller();
  // The node's address is not the process's own, and may be of the other family.
  InternetAddress own = TRY(InternetAddress::parse(family(), own_address()));
  if (own.is_any()) own = InternetAddress::loopback(family(), own.port());
  const std::string& given = line->state().peer_address();
  InternetAddress peer =
      TRY(InternetAddress::parse(leading<sa_family_t>(given).value_or(AF_INET), given));
  peer = peer.plain().as_seen_by(family());
  if (peer.family() != family()) peer = InternetAddress::any(family());
  line->set_addresses(own.bytes(), peer.bytes());
  if (const std::string options = options_for_host(state_); !options.empty()) {
    std::ignore = line->set_options(options);
  }
  return line;
}

std::unique_ptr<Line> InternetSocket::take_incoming() {
  state_.set_changes(state_.changes() + incoming_->changes());
  return std::move(incoming_);
}

void InternetSocket::stop_publishing() {
  state_.clear_is_published();
  if (incoming_) std::exchange(incoming_, nullptr)->abort_at_close();
}

Result<std::shared_ptr<Socket>> InternetSocket::accept(const Syscall& call, int flags) {
  if (!inner_) return fail(is_stream() ? EINVAL : EOPNOTSUPP);
  std::shared_ptr<Socket> inner;
  std::unique_ptr<Line> line;
  if (has_caller() && (inner_->poll() & POLLIN) == 0) {
    line = TRY(take_caller());
  } else {
    inner = TRY(if_ready(inner_->accept(call, 0)));
  }
  auto accepted = TRY(make(call, family(), type(), 0, flags));
  accepted->inner_ = std::move(inner);
  accepted->line_ = std::move(line);
  *accepted->state_.mutable_options() = state_.options();
  accepted->state_.set_resets_at_close(state_.resets_at_close());
  accepted->timeouts = timeouts;
  return accepted;
}

Result<> InternetSocket::connect(const Syscall& call, std::string_view address) {
  if (!is_stream()) return aim_datagrams(call, address);
  const InternetAddress peer = TRY(InternetAddress::parse(family(), address));
  if (is_connected_inside() || is_listening()) return fail(EISCONN);
  std::optional<InternetAddress> place = inside(call, peer);
  if (place && place->is_any()) place = InternetAddress::loopback(place->family(), peer.port());
  if (line_ || !place) return connect_outside(call, peer);
  for (const outside::Connection& connection : call.system().spec().connections()) {
    if (connection.port() == peer.port())
      return connect_to_server(call, *place, connection.server());
  }
  return loopback::is_bound(call, *place) ? connect_inside(call, *place)
                                          : connect_outside(call, peer);
}

Result<> InternetSocket::connect_to_server(const Syscall& call, const InternetAddress& peer,
                                           const std::string& server) {
  TRY(call.vfs().confirm_locks(call.caller().memo));
  if (!inner_) inner_ = TRY(loopback::bind(call, {InternetAddress::any(peer.family())}));
  SavedConversation conversation;
  conversation.set_server(server);
  conversation.set_endpoint(loopback::connect_to_kernel(call, *inner_, peer));
  call.system().conversations().add(std::move(conversation));
  return {};
}

Result<> InternetSocket::connect_inside(const Syscall& call, const InternetAddress& peer) {
  if (!inner_) inner_ = TRY(loopback::bind(call, {InternetAddress::any(peer.family())}));
  return if_ready(loopback::connect(call, *inner_, peer));
}

Result<> InternetSocket::connect_outside(const Syscall& call, const InternetAddress& peer) {
  files::Memo& memo = call.caller().memo;
  const files::Key awaits("connect");
  const bool is_first = !line_;
  if (is_first && state_.has_chosen_port() && !call.has(quirk::unreported_unsupported)) {
    return call.unsupported("TCP connection from a chosen port", EADDRNOTAVAIL);
  }
  if (is_first) {
    TRY(call.vfs().confirm_locks(memo));
    TRY(open_line(call, peer.bytes()));
    state_.set_is_connecting(!call.has(quirk::simple_sockets));
  }
  const Result<> opened = line_->check_open();
  if (opened) {
    // As on Linux, the first call to find it connected succeeds, such as one that a signal
    // restarted.
    const bool is_news = state_.is_connecting() || memo.note(awaits) != nullptr;
    state_.set_is_connecting(false);
    return is_news ? opened : fail(EISCONN);
  }
  if (!is_waiting(opened)) {
    drop_line();
  } else if ((flags() & O_NONBLOCK) != 0) {
    return fail(is_first ? EINPROGRESS : EALREADY);
  }
  memo.set_note(awaits, {});
  return opened;
}

Result<> InternetSocket::aim_datagrams(const Syscall& call, std::string_view address) {
  files::Memo& memo = call.caller().memo;
  if (const files::Key aimed("aim"); memo.note(aimed) == nullptr) {
    if (leading<sa_family_t>(address) == AF_UNSPEC) {
      drop_line();
      return {};
    }
    TRY(open_line(call, TRY(InternetAddress::parse(family(), address)).bytes()));
    memo.set_note(aimed, {});
  }
  if (!line_) return fail(ECONNABORTED);
  const Result<> opened = await_briefly(*line_);
  if (!opened && !files::must_run_again(opened.error())) drop_line();
  return opened;
}

Result<> InternetSocket::open_line(const Syscall& call, std::string_view peer) {
  const std::string options = call.has(quirk::simple_sockets) ? "" : options_for_host(state_);
  std::unique_ptr<Line> line = TRY(Line::open(call.system(), family(), is_stream(), peer, options));
  drop_line();
  if (inner_) state_.set_changes(state_.changes() + std::exchange(inner_, nullptr)->changes());
  line_ = std::move(line);
  return {};
}

Result<> InternetSocket::revive_line() {
  TRY(line_->reopen_if_resumed(family(), options_for_host(state_)));
  return await_briefly(*line_);
}

void InternetSocket::drop_line() {
  state_.set_changes(state_.changes() + (line_ ? line_->changes() : 0) + 1);
  line_.reset();
}

Result<> InternetSocket::shut_down(const Syscall& call, bool input, bool output) {
  if (line_) return line_->shut_down(input, output);
  if (!is_connected_inside() && !is_listening()) return fail(ENOTCONN);
  if (input) stop_publishing();
  return inner_->shut_down(call, input, output);
}

std::string InternetSocket::own_address() const {
  if (line_ && line_->check_open()) return line_->state().own_address();
  if (is_connected_inside()) {
    return loopback::address_in(inner_->own_address()).as_seen_by(family()).bytes();
  }
  const std::string& bound = state_.bound_address();
  return bound.empty() ? InternetAddress::any(family()).bytes() : bound;
}

Result<std::string> InternetSocket::peer_address() const {
  if (line_ && line_->check_open() && !line_->state().peer_address().empty()) {
    return line_->state().peer_address();
  }
  if (!inner_) return fail(ENOTCONN);
  return loopback::address_in(TRY(inner_->peer_address())).as_seen_by(family()).bytes();
}

Result<std::size_t> InternetSocket::send(const Syscall& call, const Message& message) {
  if (is_stream() || message.address.empty()) {
    return send_to_peer(call.caller().memo, message.bytes, message.has_more);
  }
  const std::string to = TRY(InternetAddress::parse(family(), message.address)).bytes();
  if (wants_queued_errors() && !peer_address() && !call.has(quirk::unreported_unsupported)) {
    return call.unsupported("IP_RECVERR on a socket that is not connected", EOPNOTSUPP);
  }
  if (!line_) TRY(open_line(call, {}));
  TRY(revive_line());
  return if_ready(line_->send(call.caller().memo, message.bytes, to));
}

Result<std::size_t> InternetSocket::write(files::Memo& memo, std::string_view bytes,
                                          files::Offset) {
  return send_to_peer(memo, bytes, false);
}

Result<std::size_t> InternetSocket::send_to_peer(files::Memo& memo, std::string_view bytes,
                                                 bool has_more) {
  if (is_connected_inside()) {
    if (has_more || is_on(IPPROTO_TCP, TCP_CORK))
      return if_ready(stand_in().write_corked(memo, bytes));
    return if_ready(inner_->write(memo, bytes, {}));
  }
  if (!line_ || line_->state().peer_address().empty()) {
    return fail(is_stream() ? EPIPE : EDESTADDRREQ);
  }
  if (!is_stream()) TRY(revive_line());
  return if_ready(line_->send(memo, bytes, {}, has_more));
}

Result<Socket::Message> InternetSocket::receive(const Syscall& call, std::size_t size, bool peek) {
  if (line_) return if_ready(line_->receive(size, peek));
  if (!is_connected_inside()) return is_stream() ? fail(ENOTCONN) : not_ready();
  return Message{TRY(if_ready(inner_->receive(call, size, peek))).bytes};
}

Result<std::string> InternetSocket::read(files::Memo& memo, std::size_t size, files::Offset) {
  if (line_) return TRY(if_ready(line_->receive(size, false))).bytes.substr(0, size);
  if (!is_connected_inside()) return is_stream() ? fail(ENOTCONN) : not_ready();
  return if_ready(inner_->read(memo, size, {}));
}

Result<std::string> InternetSocket::option(int level, int name) {
  if (level != SOL_SOCKET) return kept_option(state_, level, name);
  switch (name) {
    case SO_ERROR:
      if (inner_) return inner_->option(level, name);
      return to_bytes(line_ ? line_->take_error() : 0);
    case SO_ACCEPTCONN:
      return to_bytes(is_listening() ? 1 : 0);
    case SO_PROTOCOL:
      return to_bytes(protocol_of(type()));
    default:
      return kept_option(state_, level, name);
  }
}

Result<> InternetSocket::set_option(const Syscall& call, int level, int name,
                                    std::string_view value) {
  if (call.has(quirk::simple_sockets)) return keep_option(state_, level, name, value);
  TRY(check_option(call, state_, level, name, value));
  const std::string before = options_for_host(state_);
  TRY(keep_option(state_, level, name, effective_value(level, name, value)));
  if (level == SOL_SOCKET && name == SO_LINGER) state_.set_resets_at_close(is_on(level, name));
  std::string after = options_for_host(state_);
  // Either of these sends what has been held back.
  if (level == IPPROTO_TCP && name == (is_on(level, name) ? TCP_NODELAY : TCP_CORK)) {
    if (inner_) stand_in().uncork();
    if (line_ && (line_->state().has_more() || is_on(level, TCP_CORK))) after += pushing_option();
  }
  return line_ && after != before ? line_->set_options(after) : Result<>{};
}

Result<files::Status> InternetSocket::stat(files::Memo&) {
  return files::Status{.inode = state_.inode(), .mode = S_IFSOCK | ACCESSPERMS};
}

std::optional<std::uint64_t> InternetSocket::edges(int events) const {
  if (!inner_) return changes();
  return changes() - inner_->changes() + *inner_->edges(events);
}

int InternetSocket::poll() {
  if (line_) return line_->poll();
  if (inner_) return inner_->poll() | (has_caller() ? POLLIN | POLLRDNORM : 0);
  return POLLOUT | POLLWRNORM | (is_stream() ? POLLHUP : 0);
}

Result<std::uint64_t> InternetSocket::bytes_ready(files::Memo& memo) {
  if (inner_) return inner_->bytes_ready(memo);
  return line_ ? line_->bytes_ready() : 0;
}

bool InternetSocket::has_arrival() const {
  // What a caller sends before it is accepted is no news to the listener.
  if (incoming_) return !incoming_->state().has_opening_error() && incoming_->has_arrival();
  return line_ && line_->has_arrival();
}

std::uint64_t InternetSocket::changes() const {
  return state_.changes() + (line_ ? line_->changes() : 0) + (inner_ ? inner_->changes() : 0) +
         (incoming_ ? incoming_->changes() : 0);
}

std::string InternetSocket::name() const { return fmt::format("socket:[{}]", state_.inode()); }

std::string InternetSocket::save(files::Saver& saver) const {
  SavedInternetSocket saved = state_;
  saved.set_receive_timeout_ns(timeouts.receive.count());
  saved.set_send_timeout_ns(timeouts.send.count());
  if (line_) *saved.mutable_line() = line_->state();
  if (incoming_) *saved.mutable_incoming() = incoming_->state();
  if (inner_) saved.set_inner(saver.add(*inner_));
  return saved.SerializeAsString();
}

void InternetSocket::add_kind(files::Restorer& restorer, System& system) {
  restorer.add_kind("internet-socket", [&](const files::SavedFile& file) -> Result<files::FileRef> {
    const auto saved = TRY(files::parse_saved<SavedInternetSocket>(file.state()));
    auto socket = std::make_shared<InternetSocket>(system, saved, file.flags());
    socket->state_.clear_line();
    socket->state_.clear_inner();
    socket->state_.clear_incoming();
    socket->timeouts = {Duration(saved.receive_timeout_ns()), Duration(saved.send_timeout_ns())};
    if (saved.has_line()) socket->line_ = std::make_unique<Line>(system, saved.line());
    if (saved.has_incoming()) socket->incoming_ = std::make_unique<Line>(system, saved.incoming());
    if (saved.has_inner()) {
      socket->inner_ = std::dynamic_pointer_cast<Socket>(TRY(restorer.file(saved.inner())));
    }
    return socket;
  });
}

}  // namespace perdure::kernel
