#include "kernel/objects/internet/interfaces.h"

#include <linux/rtnetlink.h>
#include <net/if.h>
#include <net/if_arp.h>
#include <netinet/in.h>
#include <sys/ioctl.h>

#include <array>

#include "kernel/bytes.h"
#include "kernel/syscalls/files/arguments.h"

namespace perdure::kernel {
namespace {

using namespace std::string_view_literals;

constexpr std::string_view name = "lo\0"sv;
constexpr int index = 1;
constexpr int mtu = 65536;
constexpr std::uint16_t flags = IFF_UP | IFF_LOOPBACK | IFF_RUNNING;
constexpr std::string_view hardware_address = "\0\0\0\0\0\0"sv;

struct OwnAddress {
  std::uint8_t family;
  std::uint8_t prefix_bits;
  std::uint8_t scope;
  std::string_view bytes;
};
/// With only 127.0.0.1 and ::1, getaddrinfo(3) would find no host under AI_ADDRCONFIG.
constexpr std::array<OwnAddress, 4> addresses{{
    {AF_INET, 8, RT_SCOPE_HOST, "\x7f\0\0\1"sv},
    {AF_INET, 8, RT_SCOPE_HOST, "\x7f\0\1\1"sv},
    {AF_INET6, 128, RT_SCOPE_HOST, "\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0\1"sv},
    {AF_INET6, 64, RT_SCOPE_LINK, "\xfe\x80\0\0\0\0\0\0\0\0\0\0\0\0\0\1"sv},
}};

std::string attribute(std::uint16_t type, std::string_view value) {
  std::string bytes = to_bytes(rtattr{static_cast<std::uint16_t>(RTA_LENGTH(value.size())), type});
  bytes += value;
  bytes.resize(RTA_ALIGN(bytes.size()));
  return bytes;
}

std::string as_socket_address(in_addr_t address) {
  return to_bytes(sockaddr_in{.sin_family = AF_INET, .sin_addr = {htonl(address)}});
}

/// What follows the name in an ifreq.
std::optional<std::string> property(unsigned request) {
  switch (request) {
    case SIOCGIFINDEX:
      return to_bytes(index);
    case SIOCGIFFLAGS:
      return to_bytes(flags);
    case SIOCGIFMTU:
      return to_bytes(mtu);
    case SIOCGIFADDR:
    case SIOCGIFDSTADDR:
      return as_socket_address(INADDR_LOOPBACK);
    case SIOCGIFNETMASK:
      return as_socket_address(IN_CLASSA_NET);
    case SIOCGIFBRDADDR:
      return as_socket_address(INADDR_ANY);
    case SIOCGIFHWADDR:
      return to_bytes(sockaddr{.sa_family = ARPHRD_LOOPBACK});
    default:
      return std::nullopt;
  }
}

Reply list_interfaces(const Syscall& call, Address argument) {
  const auto list = TRY(call.read<ifconf>(argument));
  std::string entry(name);
  entry.resize(IFNAMSIZ);
  entry += as_socket_address(INADDR_LOOPBACK);
  entry.resize(sizeof(ifreq));
  if (list.ifc_buf != nullptr) {
    if (list.ifc_len < std::ssize(entry)) entry.clear();
    TRY(call.write_bytes(reinterpret_cast<Address>(list.ifc_buf), entry));
  }
  return zero_or_error(call.write(argument, static_cast<int>(entry.size())));
}

Reply give_name(const Syscall& call, Address argument) {
  if (TRY(call.read<int>(argument + IFNAMSIZ)) != index) return fail(ENODEV);
  return zero_or_error(call.write_bytes(argument, name));
}

Reply give_property(const Syscall& call, Address argument, std::string_view value) {
  if (TRY(call.read_bytes(argument, name.size())) != name) return fail(ENODEV);
  return zero_or_error(call.write_bytes(argument + IFNAMSIZ, value));
}

}  // namespace

std::vector<std::string> describe_links() {
  return {to_bytes(ifinfomsg{.ifi_type = ARPHRD_LOOPBACK, .ifi_index = index, .ifi_flags = flags}) +
          attribute(IFLA_IFNAME, name) + attribute(IFLA_MTU, to_bytes(mtu)) +
          attribute(IFLA_ADDRESS, hardware_address) + attribute(IFLA_BROADCAST, hardware_address)};
}

std::vector<std::string> describe_addresses(int family) {
  std::vector<std::string> bodies;
  for (const OwnAddress& own : addresses) {
    if (own.family != family && (family == AF_INET || family == AF_INET6)) continue;
    std::string& body = bodies.emplace_back(
        to_bytes(ifaddrmsg{own.family, own.prefix_bits, IFA_F_PERMANENT, own.scope, index}));
    body += attribute(IFA_ADDRESS, own.bytes);
    if (own.family == AF_INET) body += attribute(IFA_LOCAL, own.bytes) + attribute(IFA_LABEL, name);
  }
  return bodies;
}

std::optional<Reply> ask_about_interface(const Syscall& call, unsigned request, Address argument) {
  if (request == SIOCGIFCONF) return list_interfaces(call, argument);
  if (request == SIOCGIFNAME) return give_name(call, argument);
  if (const auto value = property(request)) return give_property(call, argument, *value);
  return std::nullopt;
}

}  // namespace perdure::kernel
