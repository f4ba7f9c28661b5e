#pragma once

#include <csignal>
#include <cstdint>
#include <vector>

namespace perdure::kernel {

inline constexpr int signal_max = 64;
/// From here on, signals queue. Below it, one that is pending absorbs the next.
inline constexpr int first_queued_signal = 32;

/// Linux's sigset_t: bit N - 1 stands for signal N.
using SignalSet = std::uint64_t;

[[nodiscard]] constexpr bool is_signal(int number) { return number >= 1 && number <= signal_max; }
[[nodiscard]] constexpr SignalSet signal_bit(int number) { return SignalSet{1} << (number - 1); }

inline constexpr SignalSet uncatchable_signals = signal_bit(SIGKILL) | signal_bit(SIGSTOP);
inline constexpr SignalSet stopping_signals =
    signal_bit(SIGSTOP) | signal_bit(SIGTSTP) | signal_bit(SIGTTIN) | signal_bit(SIGTTOU);

/// The struct sigaction of the system call, which is not the C library's.
struct SignalAction {
  static constexpr std::uint64_t by_default = 0;
  static constexpr std::uint64_t ignore = 1;

  std::uint64_t handler = by_default;
  std::uint64_t flags = 0;
  std::uint64_t restorer = 0;
  SignalSet mask = 0;
};

/// stack_t, with its padding named so that no stray byte reaches a program.
struct SignalStack {
  std::uint64_t base = 0;
  std::int32_t flags = SS_DISABLE;
  std::int32_t padding = 0;
  std::uint64_t size = 0;
};

/// In the order sent.
using PendingSignals = std::vector<siginfo_t>;

}  // namespace perdure::kernel
