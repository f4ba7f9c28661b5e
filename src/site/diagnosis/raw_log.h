#pragma once

#include <fmt/format.h>

#include <array>
#include <string_view>

// The part's log, for a signal's handler or a watchdog: nothing here takes a lock or allocates.

namespace perdure::site {

/// One line, as it is.
void write_to_log(std::string_view line);

/// One line, which is cut if it is long.
template <typename... Args>
void log_line(fmt::format_string<Args...> format, Args&&... args) {
  std::array<char, 1000> line{};
  const char* end =
      fmt::format_to_n(line.data(), line.size(), format, std::forward<Args>(args)...).out;
  write_to_log({line.data(), end});
}

/// The time of day, as the rest of the log has it.
class LogTime {
 public:
  LogTime();
  [[nodiscard]] std::string_view text() const { return {text_.data(), text_.size()}; }

 private:
  std::array<char, std::string_view("2027-01-31 23:59:59.999").size()> text_{};
};

}  // namespace perdure::site
