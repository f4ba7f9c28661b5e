#pragma once

#include <array>
#include <compare>
#include <cstddef>
#include <cstdint>

namespace perdure::site {

/// A thread's calls, innermost first.
class Stack {
 public:
  /// For a signal's handler: that of the code which the signal has interrupted.
  [[nodiscard]] static Stack interrupted();

  /// Logs one line of places, as `addr2line` takes them. A signal's handler may call it.
  void log_addresses() const;
  /// Logs a line for each call, with its function and source line if the program has those. It
  /// allocates, and the first use reads the program's symbols.
  void log_calls() const;

  friend auto operator<=>(const Stack&, const Stack&) = default;

 private:
  std::array<std::uintptr_t, 48> addresses_{};
  std::size_t size_ = 0;
};

}  // namespace perdure::site
