#include "io/network.h"

#include <charconv>

namespace perdure::io {

Result<Address> Address::parse(std::string_view text) {
  const std::size_t colon = text.rfind(':');
  if (colon != std::string_view::npos && colon > 0) {
    Address address{.host = std::string(text.substr(0, colon))};
    const auto [end, error] = std::from_chars(text.begin() + colon + 1, text.end(), address.port);
    if (error == std::errc{} && end == text.end()) return address;
  }
  return fail(EINVAL, "'{}' is not an address; write HOST:PORT", text);
}

std::string Address::text() const { return fmt::format("{}:{}", host, port); }

}  // namespace perdure::io
