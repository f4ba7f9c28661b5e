#include "io/network.h"

#include <charconv>
#include <utility>

namespace perdure::io {
namespace {

/// For links that have no buffer of their own.
thread_local std::string draft;

}  // namespace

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

std::string& Link::begin_message() { return draft; }

void Link::end_message(Duration patience) {
  const std::string message = std::exchange(draft, {});
  patience > Duration{} ? send_within(message, patience) : send(message);
}

}  // namespace perdure::io
