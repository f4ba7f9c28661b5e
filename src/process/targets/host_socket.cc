#include "process/targets/host_socket.h"

#include <linux/sockios.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/epoll.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <cstring>

#include "calls/protocol.h"
#include "outside/network.h"

namespace perdure::process {
namespace {

/// A TLS server sends tickets and settings after a connection's first request, and before its
/// answer. So what comes this soon is not taken for one.
constexpr std::string_view tls_handshake = "\x16\x03";
constexpr Duration tls_greeting_time = 2s;

struct AddressBuffer {
  sockaddr_storage storage{};
  socklen_t size = sizeof storage;

  [[nodiscard]] sockaddr* get() { return reinterpret_cast<sockaddr*>(&storage); }
  [[nodiscard]] std::string_view bytes() const {
    return {reinterpret_cast<const char*>(&storage), size};
  }
};

const sockaddr* as_address(const std::string& bytes) {
  return bytes.empty() ? nullptr : reinterpret_cast<const sockaddr*>(bytes.data());
}

void switch_on(int fd, int level, int option) {
  const int on = 1;
  ::setsockopt(fd, level, option, &on, sizeof on);
}

void reset_at_close(int fd, bool resets) {
  const linger value{.l_onoff = resets ? 1 : 0, .l_linger = 0};
  ::setsockopt(fd, SOL_SOCKET, SO_LINGER, &value, sizeof value);
}

bool leaves_input(const calls::Operation& close) {
  return close.numbers_size() > 1 && close.numbers(1) != 0;
}

/// The kernel has checked them as Linux would.
void set_options(int fd, std::string_view options) {
  for (outside::SocketOption option; options.size() >= sizeof option;
       options.remove_prefix(sizeof option)) {
    std::memcpy(&option, options.data(), sizeof option);
    ::setsockopt(fd, option.level, option.name, option.value.data(), option.size);
  }
}

}  // namespace

void HostSocket::open(const calls::Operation& operation, int epoll) {
  if (auto started = start_connecting(operation, epoll); !started) {
    fd_ = {};
    return answer_(*std::exchange(opening_, std::nullopt), std::unexpected(started.error()));
  }
  advance();
}

void HostSocket::adopt(Fd connection, int epoll) {
  fd_ = std::move(connection);
  is_incoming_ = true;
  reset_at_close(fd_.get(), true);
  AddressBuffer own;
  AddressBuffer peer;
  const bool is_open = join(epoll) && ::getsockname(fd_.get(), own.get(), &own.size) == 0 &&
                       ::getpeername(fd_.get(), peer.get(), &peer.size) == 0;
  const CallId opening = *std::exchange(opening_, std::nullopt);
  if (!is_open) return answer_(opening, fail(ECONNABORTED));
  answer_(opening, calls::success({}, {own.bytes(), peer.bytes()}));
}

Result<> HostSocket::start_connecting(const calls::Operation& operation, int epoll) {
  const std::int64_t family = operation.numbers(0);
  if (family != AF_INET && family != AF_INET6) return fail(EAFNOSUPPORT);
  is_stream_ = operation.code() == outside::network_connect;
  fd_ = Fd(::socket(static_cast<int>(family),
                    (is_stream_ ? SOCK_STREAM : SOCK_DGRAM) | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!fd_) return fail(errno);
  if (is_stream_) {
    // The gate has already gathered what belongs together.
    switch_on(fd_.get(), IPPROTO_TCP, TCP_NODELAY);
    switch_on(fd_.get(), SOL_SOCKET, SO_KEEPALIVE);
    reset_at_close(fd_.get(), true);
  }
  if (operation.strings_size() > 1) set_options(fd_.get(), operation.strings(1));
  const std::string& peer = operation.strings(0);
  if (!peer.empty() && ::connect(fd_.get(), as_address(peer), peer.size()) != 0 &&
      errno != EINPROGRESS) {
    return fail(errno);
  }
  return join(epoll);
}

Result<> HostSocket::join(int epoll) {
  epoll_event event{.events = EPOLLIN | EPOLLOUT | EPOLLET, .data = {.u64 = opening_->value()}};
  if (::epoll_ctl(epoll, EPOLL_CTL_ADD, fd_.get(), &event) != 0) return fail(ENOBUFS);
  return {};
}

void HostSocket::add(Job job) {
  if (job.request->operation().code() == outside::network_receive) {
    receiving_ = job.id;
  } else {
    is_closing_ |= job.request->operation().code() == outside::network_close;
    output_.push_back(std::move(job));
  }
  advance();
}

void HostSocket::advance() {
  if (opening_ && conclude(*opening_, finish_connecting())) opening_.reset();
  while (has_output() && advance_output()) {
    output_.pop_front();
    sent_ = 0;
  }
  if (unacknowledged_ && !has_bytes_in_flight()) confirm_send();
  if (receiving_ && conclude(*receiving_, receive())) receiving_.reset();
}

bool HostSocket::advance_output() {
  const Job& job = output_.front();
  const std::uint32_t code = job.request->operation().code();
  if (code == outside::network_close && must_drain(job.request->operation())) return false;
  Result<calls::Outcome> sent = send(job.request->operation());
  if (!sent && sent.error().code == EAGAIN) return false;
  const bool has_bytes = code == outside::network_send || code == outside::network_send_more;
  if (has_bytes || code == outside::network_close) confirm_send();
  if (!has_bytes || !sent || !is_stream_) return conclude(job.id, std::move(sent));
  unacknowledged_ = job.id;
  return true;
}

bool HostSocket::must_drain(const calls::Operation& close) {
  if (!unacknowledged_ || !has_bytes_in_flight()) return false;
  if (is_draining_) return true;
  // A close with input unread resets the peer, so nothing more will be acknowledged.
  int unread = 0;
  if (is_incoming_ || leaves_input(close) || ::ioctl(fd_.get(), SIOCINQ, &unread) != 0 ||
      unread > 0)
    return false;
  // The peer cannot tell this from a close.
  ::shutdown(fd_.get(), SHUT_RDWR);
  reset_at_close(fd_.get(), false);
  is_draining_ = true;
  return true;
}

void HostSocket::stop_draining() {
  confirm_send();
  advance();
}

bool HostSocket::has_bytes_in_flight() const {
  int bytes = 0;
  if (::ioctl(fd_.get(), SIOCOUTQ, &bytes) != 0 || bytes == 0) return false;
  // A connection that has failed keeps its count.
  tcp_info info{};
  socklen_t size = sizeof info;
  return ::getsockopt(fd_.get(), IPPROTO_TCP, TCP_INFO, &info, &size) == 0 &&
         info.tcpi_state != TCP_CLOSE;
}

void HostSocket::confirm_send() {
  if (unacknowledged_) answer_(*std::exchange(unacknowledged_, std::nullopt), calls::success());
}

bool HostSocket::conclude(CallId id, Result<calls::Outcome> result) {
  if (!result && result.error().code == EAGAIN) return false;
  answer_(id, std::move(result));
  return true;
}

Result<calls::Outcome> HostSocket::finish_connecting() {
  pollfd ready{.fd = fd_.get(), .events = POLLOUT};
  if (::poll(&ready, 1, 0) != 1) return fail(EAGAIN);
  int error = 0;
  socklen_t size = sizeof error;
  AddressBuffer own;
  if (::getsockopt(fd_.get(), SOL_SOCKET, SO_ERROR, &error, &size) != 0 ||
      ::getsockname(fd_.get(), own.get(), &own.size) != 0) {
    return fail(errno);
  }
  if (error != 0) return fail(error);
  return calls::success({}, {own.bytes()});
}

Result<calls::Outcome> HostSocket::send(const calls::Operation& operation) {
  if (operation.code() == outside::network_finish || operation.code() == outside::network_close) {
    if (operation.code() == outside::network_finish) ::shutdown(fd_.get(), SHUT_WR);
    reset_at_close(fd_.get(), leaves_input(operation));
    return calls::success();
  }
  if (operation.code() == outside::network_set_options) {
    set_options(fd_.get(), operation.strings(0));
    return calls::success();
  }
  const std::string& bytes = operation.strings(0);
  const std::string& to = operation.strings(1);
  const int more = operation.code() == outside::network_send_more ? MSG_MORE : 0;
  do {
    const ssize_t taken = ::sendto(fd_.get(), bytes.data() + sent_, bytes.size() - sent_,
                                   MSG_NOSIGNAL | more, as_address(to), to.size());
    if (taken < 0) return fail(errno);
    if (bytes_sent_ == 0 && bytes.starts_with(tls_handshake)) {
      greeting_until_ = loop_->now() + tls_greeting_time;
    }
    sent_ += taken;
    bytes_sent_ += taken;
    if (is_stream_ && !asked_at_) asked_at_ = loop_->now();
  } while (sent_ < bytes.size());
  return calls::success();
}

Result<calls::Outcome> HostSocket::receive() {
  std::string bytes(outside::received_bytes_max, '\0');
  AddressBuffer sender;
  const ssize_t size =
      ::recvfrom(fd_.get(), bytes.data(), bytes.size(), 0, sender.get(), &sender.size);
  if (size > 0 ? loop_->now() >= greeting_until_ : size == 0 || errno != EAGAIN) asked_at_.reset();
  if (size < 0) return fail(errno);
  bytes.resize(size);
  return calls::success({}, {bytes, is_stream_ ? "" : sender.bytes()});
}

void HostSocket::stop_listening() {
  for (std::optional<CallId>* call : {&opening_, &receiving_}) {
    if (*call) answer_(*std::exchange(*call, std::nullopt), fail(ECANCELED));
  }
}

void HostSocket::reset_unless_closed() {
  if (!is_closing_) reset_at_close(fd_.get(), true);
}

void HostSocket::fail_output(int error) {
  confirm_send();
  for (const Job& job : std::exchange(output_, {})) answer_(job.id, fail(error));
}

}  // namespace perdure::process
