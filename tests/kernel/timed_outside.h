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

  /// As in Clocks.
  Duration hidden{};
  std::size_t echoes = 0;
  /// So many more timeouts are started again, for a second, when the kernel comes to report them.
  int outdated_timeouts = 0;
  std::function<std::uint64_t()> weigh;

  /// What a stub noted in a run, and the running time after it.
  struct Readings {
    std::vector<stub::Note> values;
    Duration running{};
  };
  enum class Lending : std::uint8_t { never, afresh, from_log };
  /// While the stub has a fresh loan, the clock runs as the host's does.
  Lending lending = Lending::never;
  /// By the count of traps before them, which is the caller's to keep.
  std::map<std::size_t, Readings> log;
  std::size_t step = 0;
  /// The kernel may end turns, and what it notes goes into `turn_ends`. Otherwise it is given
  /// those.
  bool ends_turns = false;
  std::map<std::size_t, std::string> turn_ends;

  outside::LoanTerms lend() override;
  void note_turn_end(std::string_view how) override { turn_ends.try_emplace(step, how); }
  void take_readings(std::span<const stub::Note> readings, bool, std::string_view) override;
  outside::Clocks read_clocks() override;
  Duration read_cpu_time() override { return cpu_time_ += 1us; }
  std::uint64_t read_resident_bytes() override { return weigh(); }
  [[nodiscard]] outside::Clocks last_clocks() const override;
  void wake_at(std::optional<Duration> deadline) override { wake_at_ = deadline; }

  Result<CallId> attach(std::string_view server, std::string_view folder) override;
  Result<CallId> call(HandleId handle, const calls::Operation& operation) override;
  [[nodiscard]] const outside::Answer* answer(CallId call) const override;
  void set_timeout(CallId call, Duration allowance) override;
  [[nodiscard]] bool timed_out(CallId call) const override;
  bool withdraw_timeout(CallId call) override;
  [[nodiscard]] std::span<const CallId> take_news() override;
  void cancel(CallId call) override;
  void forget(CallId call) override;

 private:
  outside::LoanTerms lend_clocks();

  Duration running_ = 1s;
  /// Of the latest loan.
  Duration offset_{};
  std::size_t lent_at_step_ = 0;
  Duration cpu_time_{};
  std::optional<Duration> wake_at_;
  std::map<CallId, Duration> timeouts_;
  std::set<CallId> hanging_;
  std::vector<CallId> cancelled_;
  std::vector<CallId> all_news_;
};

}  // namespace perdure::testing
