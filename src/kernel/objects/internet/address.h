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

  [[nodiscard]] std::uint16_t port() const;
  void set_port(std::uint16_t port);
  [[nodiscard]] bool is_any() const;
  [[nodiscard]] bool is_loopback() const;
  [[nodiscard]] std::string bytes() const;

 private:
  explicit InternetAddress(int family) : is_v4_(family == AF_INET) {}

  bool is_v4_;
  sockaddr_in v4_{.sin_family = AF_INET};
  sockaddr_in6 v6_{.sin6_family = AF_INET6};
};

}  // namespace perdure::kernel
