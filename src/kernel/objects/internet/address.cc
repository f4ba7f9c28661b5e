#include "kernel/objects/internet/address.h"

#include "kernel/bytes.h"

namespace perdure::kernel {

Result<InternetAddress> InternetAddress::parse(int family, std::string_view bytes) {
  InternetAddress address(family);
  if (bytes.size() < address.bytes().size()) return fail(EINVAL);
  if (leading<sa_family_t>(bytes) != family) return fail(EAFNOSUPPORT);
  if (address.is_v4_) {
    const sockaddr_in given = *leading<sockaddr_in>(bytes);
    address.v4_.sin_addr = given.sin_addr;
    address.v4_.sin_port = given.sin_port;
  } else {
    address.v6_ = *leading<sockaddr_in6>(bytes);
  }
  return address;
}

InternetAddress InternetAddress::any(int family) { return InternetAddress(family); }

InternetAddress InternetAddress::loopback(int family, std::uint16_t port) {
  InternetAddress address(family);
  address.v4_.sin_addr.s_addr = htonl(INADDR_LOOPBACK);
  address.v6_.sin6_addr = in6addr_loopback;
  address.set_port(port);
  return address;
}

std::uint16_t InternetAddress::port() const { return ntohs(is_v4_ ? v4_.sin_port : v6_.sin6_port); }

void InternetAddress::set_port(std::uint16_t port) { v4_.sin_port = v6_.sin6_port = htons(port); }

bool InternetAddress::is_any() const {
  return is_v4_ ? v4_.sin_addr.s_addr == INADDR_ANY : IN6_IS_ADDR_UNSPECIFIED(&v6_.sin6_addr);
}

bool InternetAddress::is_loopback() const {
  if (!is_v4_) return IN6_IS_ADDR_LOOPBACK(&v6_.sin6_addr);
  return ntohl(v4_.sin_addr.s_addr) >> IN_CLASSA_NSHIFT == IN_LOOPBACKNET;
}

std::string InternetAddress::bytes() const { return is_v4_ ? to_bytes(v4_) : to_bytes(v6_); }

InternetAddress InternetAddress::plain() const {
  if (is_v4_) return *this;
  InternetAddress address(IN6_IS_ADDR_V4MAPPED(&v6_.sin6_addr) ? AF_INET : AF_INET6);
  address.v4_.sin_addr.s_addr = v6_.sin6_addr.s6_addr32[3];
  address.v6_.sin6_addr = v6_.sin6_addr;
  address.set_port(port());
  return address;
}

InternetAddress InternetAddress::as_seen_by(int family) const {
  if (!is_v4_ || family == AF_INET) return *this;
  InternetAddress address(AF_INET6);
  address.v6_.sin6_addr.s6_addr32[2] = htonl(UINT16_MAX);
  address.v6_.sin6_addr.s6_addr32[3] = v4_.sin_addr.s_addr;
  address.set_port(port());
  return address;
}

}  // namespace perdure::kernel
