#include "kernel/objects/internet/options.h"

#include <netinet/in.h>
#include <netinet/tcp.h>

#include <algorithm>
#include <array>
#include <climits>

#include "kernel/bytes.h"
#include "outside/network.h"

namespace perdure::kernel {
namespace {

struct Known {
  int level;
  int name;
  int initial = 0;
  /// The host's socket is given it. The others are hints, or matter only before a socket has one.
  bool is_for_host = false;
  /// The values that Linux takes without privilege.
  int least = INT_MIN;
  int most = INT_MAX;
  std::size_t size = sizeof(int);
  /// Any value but 0 is taken as 1.
  bool is_switch = false;
};

constexpr Known as_switch(Known known) {
  known.is_switch = true;
  return known;
}

constexpr int default_hops = 64;
/// No buffer is smaller, whatever is asked for.
constexpr int buffer_bytes = 128 << 10;
constexpr std::array known_options{
    as_switch({SOL_SOCKET, SO_REUSEADDR}),
    as_switch({SOL_SOCKET, SO_REUSEPORT}),
    as_switch({SOL_SOCKET, SO_KEEPALIVE, 0, true}),
    as_switch({SOL_SOCKET, SO_OOBINLINE, 0, true}),
    Known{SOL_SOCKET, SO_PRIORITY, 0, true, 0, 6},
    Known{SOL_SOCKET, SO_LINGER, 0, false, INT_MIN, INT_MAX, sizeof(linger)},
    Known{SOL_SOCKET, SO_SNDBUF, buffer_bytes},
    Known{SOL_SOCKET, SO_RCVBUF, buffer_bytes},
    as_switch({IPPROTO_TCP, TCP_NODELAY}),
    as_switch({IPPROTO_TCP, TCP_CORK, 0, true}),
    as_switch({IPPROTO_TCP, TCP_QUICKACK, 1}),
    Known{IPPROTO_TCP, TCP_KEEPIDLE, 7200, true, 1, 32767},
    Known{IPPROTO_TCP, TCP_KEEPINTVL, 75, true, 1, 32767},
    Known{IPPROTO_TCP, TCP_KEEPCNT, 9, true, 1, 127},
    Known{IPPROTO_TCP, TCP_USER_TIMEOUT, 0, true, 0},
    Known{IPPROTO_IP, IP_TOS, 0, true},
    Known{IPPROTO_IP, IP_TTL, default_hops, true, -1, 255},
    as_switch({IPPROTO_IP, IP_RECVERR}),
    as_switch({IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT}),
    as_switch({IPPROTO_IPV6, IPV6_V6ONLY, 0, true}),
    Known{IPPROTO_IPV6, IPV6_TCLASS, 0, true, -1, 255},
    as_switch({IPPROTO_IPV6, IPV6_RECVERR}),
};

Result<Known> find_known(int level, int name) {
  const auto* found = std::ranges::find_if(
      known_options, [&](const Known& one) { return one.level == level && one.name == name; });
  if (found == known_options.end()) return fail(ENOPROTOOPT);
  return *found;
}

auto find_kept(auto& options, int level, int name) {
  return std::ranges::find_if(options, [&](const SavedInternetSocket::Option& one) {
    return one.level() == level && one.name() == name;
  });
}

}  // namespace

Result<std::string> kept_option(const SavedInternetSocket& socket, int level, int name) {
  const Known known = TRY(find_known(level, name));
  const auto kept = find_kept(socket.options(), level, name);
  std::string value = kept != socket.options().end() ? kept->value() : to_bytes(known.initial);
  value.resize(known.size);
  return value;
}

Result<> check_option(const Syscall& call, const SavedInternetSocket& socket, int level, int name,
                      std::string_view value) {
  if (!find_known(level, name))
    return call.unsupported(fmt::format("socket option {} of level {}", name, level), ENOPROTOOPT);
  const Known known = *find_known(level, name);
  if ((level == IPPROTO_TCP && socket.type() != SOCK_STREAM) ||
      (level == IPPROTO_IPV6 && socket.family() != AF_INET6)) {
    return fail(ENOPROTOOPT);
  }
  if (value.size() < known.size) return fail(EINVAL);
  const int number = *leading<int>(value);
  if (number < known.least || number > known.most)
    return fail(level == SOL_SOCKET ? EPERM : EINVAL);
  // The node's own close would wait.
  if (level == SOL_SOCKET && name == SO_LINGER && number != 0 &&
      leading<linger>(value)->l_linger != 0) {
    return call.unsupported("SO_LINGER with a time", ENOPROTOOPT);
  }
  return {};
}

std::string effective_value(int level, int name, std::string_view value) {
  const int number = *leading<int>(value);
  if (level == SOL_SOCKET && (name == SO_SNDBUF || name == SO_RCVBUF))
    return to_bytes(buffer_bytes);
  if (level == IPPROTO_IP && name == IP_TTL && number == -1) return to_bytes(default_hops);
  return find_known(level, name)->is_switch ? to_bytes(number != 0 ? 1 : 0) : std::string(value);
}

std::string options_for_host(const SavedInternetSocket& socket) {
  std::string options;
  for (const SavedInternetSocket::Option& kept : socket.options()) {
    if (!find_known(kept.level(), kept.name())->is_for_host) continue;
    outside::SocketOption option{kept.level(), kept.name()};
    option.size = kept.value().copy(option.value.data(), option.value.size());
    options += to_bytes(option);
  }
  return options;
}

std::string pushing_option() {
  return to_bytes(outside::SocketOption{IPPROTO_TCP, TCP_NODELAY, sizeof(int), {1}});
}

Result<> keep_option(SavedInternetSocket& socket, int level, int name, std::string_view value) {
  const Known known = TRY(find_known(level, name));
  if (value.size() < known.size) return fail(EINVAL);
  auto& options = *socket.mutable_options();
  const auto kept = find_kept(options, level, name);
  SavedInternetSocket::Option& option = kept != options.end() ? *kept : *options.Add();
  option.set_level(level);
  option.set_name(name);
  option.set_value(std::string(value.substr(0, known.size)));
  return {};
}

}  // namespace perdure::kernel
