#include "kernel/objects/internet/options.h"

#include <netinet/in.h>
#include <netinet/tcp.h>

#include <algorithm>
#include <array>

#include "kernel/bytes.h"

namespace perdure::kernel {
namespace {

struct Known {
  int level;
  int name;
  int initial = 0;
  std::size_t size = sizeof(int);
};

constexpr int buffer_bytes = 128 << 10;
constexpr std::array known_options{
    Known{SOL_SOCKET, SO_REUSEADDR},
    Known{SOL_SOCKET, SO_REUSEPORT},
    Known{SOL_SOCKET, SO_KEEPALIVE},
    Known{SOL_SOCKET, SO_OOBINLINE},
    Known{SOL_SOCKET, SO_PRIORITY},
    Known{SOL_SOCKET, SO_LINGER, 0, sizeof(linger)},
    Known{SOL_SOCKET, SO_SNDBUF, buffer_bytes},
    Known{SOL_SOCKET, SO_RCVBUF, buffer_bytes},
    Known{IPPROTO_TCP, TCP_NODELAY},
    Known{IPPROTO_TCP, TCP_CORK},
    Known{IPPROTO_TCP, TCP_QUICKACK, 1},
    Known{IPPROTO_TCP, TCP_KEEPIDLE, 7200},
    Known{IPPROTO_TCP, TCP_KEEPINTVL, 75},
    Known{IPPROTO_TCP, TCP_KEEPCNT, 9},
    Known{IPPROTO_TCP, TCP_USER_TIMEOUT},
    Known{IPPROTO_IP, IP_TOS},
    Known{IPPROTO_IP, IP_TTL, 64},
    Known{IPPROTO_IP, IP_RECVERR},
    Known{IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT},
    Known{IPPROTO_IPV6, IPV6_V6ONLY},
    Known{IPPROTO_IPV6, IPV6_TCLASS},
    Known{IPPROTO_IPV6, IPV6_RECVERR},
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
