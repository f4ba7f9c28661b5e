#pragma once

#include <fmt/core.h>

#include <cerrno>
#include <expected>
#include <string>
#include <system_error>
#include <utility>

namespace perdure {

/// A foreseeable failure: an errno value for programs, and for people the cause and the way out.
struct Error {
  int code = EIO;
  std::string message;
};

template <typename T = void>
using Result = std::expected<T, Error>;

[[nodiscard]] inline std::unexpected<Error> fail(int code) {
  return std::unexpected(Error{code, {}});
}

template <typename... Args>
[[nodiscard]] std::unexpected<Error> fail(int code, fmt::format_string<Args...> text,
                                          Args&&... args) {
  return std::unexpected(Error{code, fmt::format(text, std::forward<Args>(args)...)});
}

/// The failure of the system call just made, as "TEXT: reason".
template <typename... Args>
[[nodiscard]] std::unexpected<Error> fail_errno(fmt::format_string<Args...> text, Args&&... args) {
  const int code = errno;
  return fail(code, "{}: {}", fmt::format(text, std::forward<Args>(args)...),
              std::generic_category().message(code));
}

template <typename T, typename E>
T take_value(std::expected<T, E>& result) {
  if constexpr (!std::is_void_v<T>) return std::move(*result);
}

}  // namespace perdure

/// The value of a std::expected, or else returns its error from the enclosing function.
#define TRY(...)                                                                  \
  ({                                                                              \
    auto perdure_tried = (__VA_ARGS__);                                           \
    if (!perdure_tried) return std::unexpected(std::move(perdure_tried).error()); \
    ::perdure::take_value(perdure_tried);                                         \
  })
