#include "net/socket.h"

#include <linux/sockios.h>
#include <linux/tcp.h>
#include <netdb.h>
#include <netinet/in.h>
#include <netinet/ip.h>
#include <sys/ioctl.h>

#include <array>
#include <cstring>
#include <limits>
#include <utility>

#include "base/invariant.h"

namespace perdure::net {
namespace {

/// A silent peer is given up after this long, whether or not anything is being sent to it.
constexpr int silence_ms_max = 30'000;
constexpr int first_probe_s = 15;
constexpr int probe_gap_s = 5;
/// The header that names it has a shorter tcp_info.
constexpr std::uint8_t tcp_established = 1;

sockaddr* raw(Endpoint& endpoint) { return reinterpret_cast<sockaddr*>(&endpoint.address); }

in_port_t& port_of(Endpoint& endpoint) {
  static_assert(offsetof(sockaddr_in, sin_port) == offsetof(sockaddr_in6, sin6_port));
  return reinterpret_cast<sockaddr_in*>(&endpoint.address)->sin_port;
}

io::Address numeric_address(Endpoint& endpoint) {
  std::array<char, NI_MAXHOST> host{};
  INVARIANT(::getnameinfo(raw(endpoint), endpoint.size, host.data(), host.size(), nullptr, 0,
                          NI_NUMERICHOST) == 0);
  return {.host = host.data(), .port = ntohs(port_of(endpoint))};
}

void set_option(const Fd& socket, int level, int name, int value) {
  ::setsockopt(socket.get(), level, name, &value, sizeof value);
}

void limit_silence(int socket, int ms) {
  ::setsockopt(socket, IPPROTO_TCP, TCP_USER_TIMEOUT, &ms, sizeof ms);
}

tcp_info info_of(int socket) {
  tcp_info info{};
  socklen_t size = sizeof info;
  ::getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size);
  return info;
}

Result<Fd> open_socket(const Endpoint& endpoint) {
  Fd socket(::socket(endpoint.address.ss_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!socket) return fail_errno("cannot open a socket");
  set_option(socket, IPPROTO_TCP, TCP_NODELAY, 1);
  set_option(socket, SOL_SOCKET, SO_KEEPALIVE, 1);
  set_option(socket, IPPROTO_TCP, TCP_KEEPIDLE, first_probe_s);
  set_option(socket, IPPROTO_TCP, TCP_KEEPINTVL, probe_gap_s);
  limit_silence(socket.get(), silence_ms_max);
  return socket;
}

void set_drops_at_close(int socket, bool drops) {
  const linger choice{.l_onoff = drops ? 1 : 0, .l_linger = 0};
  ::setsockopt(socket, SOL_SOCKET, SO_LINGER, &choice, sizeof choice);
}

Result<Endpoint> look_up(const std::string& host, int flags) {
  const addrinfo hints{.ai_flags = flags, .ai_socktype = SOCK_STREAM};
  addrinfo* found = nullptr;
  if (const int error = ::getaddrinfo(host.c_str(), nullptr, &hints, &found); error != 0) {
    return fail(EHOSTUNREACH, "cannot find the host '{}': {}", host, ::gai_strerror(error));
  }
  Endpoint endpoint{.size = found->ai_addrlen};
  std::memcpy(&endpoint.address, found->ai_addr, found->ai_addrlen);
  ::freeaddrinfo(found);
  return endpoint;
}

}  // namespace

Result<Endpoint> resolve(const std::string& host) { return look_up(host, 0); }

std::optional<Endpoint> parse_endpoint(const std::string& host) {
  const Result<Endpoint> endpoint = look_up(host, AI_NUMERICHOST);
  return endpoint ? std::optional(*endpoint) : std::nullopt;
}

Result<Fd> start_connecting(Endpoint host, std::uint16_t port) {
  port_of(host) = htons(port);
  Fd socket = TRY(open_socket(host));
  let_acknowledgements_ride(socket);
  set_drops_at_close(socket.get(), true);
  if (::connect(socket.get(), raw(host), host.size) != 0 && errno != EINPROGRESS) {
    return fail_errno("cannot connect");
  }
  return socket;
}

void let_acknowledgements_ride(const Fd& socket) {
  set_option(socket, IPPROTO_TCP, TCP_QUICKACK, 0);
}

bool review_silence_limit(int socket) {
  int waiting = 0;
  ::ioctl(socket, SIOCOUTQ, &waiting);
  const tcp_info info = info_of(socket);
  // One probe may be on its way.
  const bool answers = info.tcpi_retransmits == 0 && info.tcpi_probes <= 1;
  limit_silence(socket, waiting > 0 && answers ? 0 : silence_ms_max);
  return waiting > 0;
}

bool PacketWatch::finds_silence(int socket) {
  const tcp_info info = info_of(socket);
  const bool is_quiet = std::exchange(packets_, info.tcpi_segs_in) == info.tcpi_segs_in;
  // The count stays at 0 where the kernel keeps none.
  quiet_reviews_ = is_quiet && packets_ > 0 ? quiet_reviews_ + 1 : 0;
  return quiet_reviews_ * silence_review_period >= silence_ms_max * 1ms;
}

void let_last_bytes_leave(int socket) {
  limit_silence(socket, silence_ms_max);
  const tcp_info info = info_of(socket);
  if (info.tcpi_retransmits == 0 && info.tcpi_backoff == 0) set_drops_at_close(socket, false);
}

Duration unacknowledged_for(const Fd& socket) {
  const tcp_info info = info_of(socket.get());
  if (info.tcpi_state != tcp_established) return Duration::max();
  // A peer that reads nothing is sent only probes of its window, of which one may be on its way.
  const bool owes = info.tcpi_unacked > 0 || info.tcpi_probes > 1;
  return owes ? 1ms * info.tcpi_last_ack_recv : Duration{};
}

void mark_as_bulk(const Fd& socket) {
  set_option(socket, IPPROTO_IP, IP_TOS, IPTOS_DSCP_AF11);
  set_option(socket, IPPROTO_IPV6, IPV6_TCLASS, IPTOS_DSCP_AF11);
}

void limit_unsent(const Fd& socket, std::size_t bytes) {
  set_option(socket, IPPROTO_TCP, TCP_NOTSENT_LOWAT, static_cast<int>(bytes));
}

Result<> connect_result(int socket) {
  int error = 0;
  socklen_t size = sizeof error;
  ::getsockopt(socket, SOL_SOCKET, SO_ERROR, &error, &size);
  if (error == 0) return {};
  return fail(error, "cannot connect: {}", std::generic_category().message(error));
}

Result<Fd> open_listener(const io::Address& at) {
  Endpoint endpoint = TRY(resolve(at.host));
  port_of(endpoint) = htons(at.port);
  Fd socket = TRY(open_socket(endpoint));
  // A fixed port must be taken again at once, despite the last run's closing connections.
  if (at.port != 0) set_option(socket, SOL_SOCKET, SO_REUSEADDR, 1);
  if (::bind(socket.get(), raw(endpoint), endpoint.size) != 0 ||
      ::listen(socket.get(), std::numeric_limits<int>::max()) != 0) {
    return fail_errno("cannot listen on {}", at.text());
  }
  let_acknowledgements_ride(socket);
  // Nor may this run's connections keep a fresh port from whoever is given it next.
  set_option(socket, SOL_SOCKET, SO_REUSEADDR, 1);
  return socket;
}

io::Address bound_address(int socket) {
  Endpoint endpoint{.size = sizeof(sockaddr_storage)};
  INVARIANT(::getsockname(socket, raw(endpoint), &endpoint.size) == 0);
  return numeric_address(endpoint);
}

Result<io::Address> peer_address(int socket) {
  Endpoint endpoint{.size = sizeof(sockaddr_storage)};
  if (::getpeername(socket, raw(endpoint), &endpoint.size) != 0) return fail_errno("no peer");
  return numeric_address(endpoint);
}

}  // namespace perdure::net
