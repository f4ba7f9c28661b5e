#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "tests/files/fake_outside.h"

namespace perdure::testing {

/// Adds a virtual clock, timeouts, and two operations that programs/calls.c knows.
class TimedOutside final : public FakeOutside {
 public:
  /// Answers with the operation's own numbers and strings.
  static constexpr std::uint32_t echo = 0x900;
  /// Is never answered unless it is cancelled.
  static constexpr std::uint32_t hang = 0x901;

  using FakeOutside::FakeOutside;

  /// Jumps to the next wake or timeout. False if there is none.
  bool pass_time();

  /// The program has been running for this long.
  void elapse(Duration time) {
    running_ += time;
    cpu_time_ += time;
  }

  std::size_t echoes = 0;
  std::function<std::uint64_t()> weigh;

  outside::Clocks read_clocks() override;
  Duration read_cpu_time() override { return cpu_time_ += 1us; }
  std::uint64_t read_resident_bytes() override { return weigh(); }
  [[nodiscard]] outside::Clocks last_clocks() const override;
  void wake_at(std::optional<Duration> deadline) override { wake_at_ = deadline; }

  Result<CallId> attach(std::string_view server, std::string_view folder) override;
  Result<CallId> call(HandleId handle, calls::Operation operation) override;
  [[nodiscard]] const outside::Answer* answer(CallId call) const override;
  void set_timeout(CallId call, Duration allowance) override;
  [[nodiscard]] bool timed_out(CallId call) const override;
  [[nodiscard]] std::vector<CallId> take_news() override;
  void cancel(CallId call) override;
  void forget(CallId call) override;

 private:
  Duration running_ = 1s;
  Duration cpu_time_{};
  std::optional<Duration> wake_at_;
  std::map<CallId, Duration> timeouts_;
  std::set<CallId> hanging_;
  std::vector<CallId> cancelled_;
};

}  // namespace perdure::testing
