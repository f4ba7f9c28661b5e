#pragma once

#include <netinet/in.h>

#include <cstdint>
#include <string>
#include <string_view>

#include "base/result.h"

namespace perdure::kernel {

/// A sockaddr_in or a sockaddr_in6, without whatever a program left in its padding.
class InternetAddress {
 public:
  /// EINVAL if it is too short, and EAFNOSUPPORT if it is of another family.
  [[nodiscard]] static Result<InternetAddress> parse(int family, std::string_view bytes);
  [[nodiscard]] static InternetAddress any(int family);
  [[nodiscard]] static InternetAddress loopback(int family, std::uint16_t port);

  [[nodiscard]] int family() const { return is_v4_ ? AF_INET : AF_INET6; }
  [[nodiscard]] std::uint16_t port() const;
  void set_port(std::uint16_t port);
  [[nodiscard]] bool is_any() const;
  [[nodiscard]] bool is_loopback() const;
  [[nodiscard]] std::string bytes() const;
  /// Only the host and port, and as IPv4 if it is a mapped address such as ::ffff:127.0.0.1.
  [[nodiscard]] InternetAddress plain() const;
  /// The reverse: as a socket of this family is shown it.
  [[nodiscard]] InternetAddress as_seen_by(int family) const;

 private:
  explicit InternetAddress(int family) : is_v4_(family == AF_INET) {}

  bool is_v4_;
  sockaddr_in v4_{.sin_family = AF_INET};
  sockaddr_in6 v6_{.sin6_family = AF_INET6};
};

}  // namespace perdure::kernel
