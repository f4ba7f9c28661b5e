#pragma once

#include <fmt/core.h>

#include <array>
#include <cstdint>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "lab/check/history/history.h"

namespace perdure::lab::check {

enum Property : std::uint8_t { p1 = 1, p2, p3, p4, p5, p6, p7, p8, p9, p10, p11, p12, p13 };

struct Violation {
  /// Both are empty for one that is about a server's data as a whole.
  std::optional<std::uint32_t> process;
  std::optional<std::uint32_t> call;
  std::string text;
  // Where to look for its cause, as far as that is known.
  const Call* culprit = nullptr;
  std::optional<trace::ServerId> server = std::nullopt;
  Span span = {};
};

/// Counts every violation, and keeps many of each property. Safe for many threads.
class Findings {
 public:
  static constexpr std::size_t kept_max = 50'000;

  /// A violation of P4 to P8 by a call that a crash or a checkpoint caught also breaks P11.
  template <typename... Args>
  void add(Property property, const Call& call, fmt::format_string<Args...> text, Args&&... args) {
    add_for_call(property, call, fmt::format(text, std::forward<Args>(args)...));
  }

  template <typename... Args>
  void add(Property property, const Process& process, fmt::format_string<Args...> text,
           Args&&... args) {
    add(property, process, Span{}, text, std::forward<Args>(args)...);
  }

  template <typename... Args>
  void add(Property property, const Process& process, Span span, fmt::format_string<Args...> text,
           Args&&... args) {
    add(property, {.process = process.index,
                   .text = fmt::format("plan-{} {}", process.index,
                                       fmt::format(text, std::forward<Args>(args)...)),
                   .span = span});
  }

  template <typename... Args>
  void add(Property property, const Volume& volume, fmt::format_string<Args...> text,
           Args&&... args) {
    add(property, {.text = fmt::format("{} {}", name_of(volume.disk->server),
                                       fmt::format(text, std::forward<Args>(args)...)),
                   .server = volume.disk->server});
  }

  // Read these once the checks have ended.
  [[nodiscard]] std::uint64_t count(Property property) const { return counts_[property]; }
  [[nodiscard]] std::uint64_t total() const;
  [[nodiscard]] const std::vector<Violation>& kept(Property property) const {
    return kept_[property];
  }

 private:
  void add_for_call(Property property, const Call& call, const std::string& text);
  void add(Property property, Violation violation);

  std::mutex mutex_;
  std::array<std::uint64_t, p13 + 1> counts_{};
  std::array<std::vector<Violation>, p13 + 1> kept_;
};

/// "success", or a name such as "ESTALE".
[[nodiscard]] std::string error_name(int error);

}  // namespace perdure::lab::check
