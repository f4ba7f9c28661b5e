// How a call fails.
#pragma once

#include <cerrno>
#include <cstdint>
#include <expected>
#include <string>
#include <system_error>
#include <utility>

namespace perdure {
inline namespace v1 {

struct CallError {
  /// An errno value.
  int code = 0;
  std::string message;
  /// With ESTALE: the write may have been applied to a volume that is now lost.
  bool effect_unknown = false;
};

template <typename T = void>
using Expected = std::expected<T, CallError>;

namespace detail {

inline std::unexpected<CallError> failure(std::int64_t code, std::string message = {},
                                          bool effect_unknown = false) {
  const int number = static_cast<int>(code);
  if (message.empty()) {
    message = number == ENOSYS ? "not running under Perdure; start this with `perdure run`"
                               : std::generic_category().message(number);
  }
  return std::unexpected(CallError{number, std::move(message), effect_unknown});
}

}  // namespace detail

}  // namespace v1
}  // namespace perdure
