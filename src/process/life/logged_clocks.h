#pragma once

#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "outside/loans.h"
#include "process/log/tape.h"

namespace perdure::process {

/// A crash lengthens a sleep by about this much at most.
inline constexpr Duration unlogged_sleep_max = 500ms;

/// A process's clocks and its alarm. Each reading is on the tape, whether the kernel made it or the
/// program's stub did while it had the clocks on loan.
class LoggedClocks final : public outside::Time {
 public:
  /// `host_cpu_time` is the host's count for this life.
  LoggedClocks(Tape& tape, std::function<Duration()> host_cpu_time)
      : tape_(tape), host_cpu_time_(std::move(host_cpu_time)) {}

  void restore(const Image& image);
  /// After the tape's position has been saved.
  void save(Image& image) const;
  void on_live();

  outside::Clocks read_clocks() override;
  Duration read_cpu_time() override;
  [[nodiscard]] outside::Clocks last_clocks() const override;
  void wake_at(std::optional<Duration> deadline) override;
  [[nodiscard]] outside::Resumes resumes() const override;

  /// In running time.
  [[nodiscard]] std::optional<Duration> alarm() const { return alarm_; }
  void on_alarm();

  outside::LoanTerms lend();
  /// Gives the entry that records them with `output`, or null if they were a replay's.
  const Entry* take_readings(std::span<const stub::Note> readings, bool has_cpu_time,
                             std::string_view output);
  /// The tape has readings for the program's next run.
  void on_readings(const Entry::Readings& logged);
  /// The running thread has yet to make calls that the stub answered in an earlier life.
  [[nodiscard]] bool owes_readings() const { return !owed_.empty(); }

 private:
  [[nodiscard]] Duration cpu_time_now() const;

  Tape& tape_;
  std::optional<Duration> alarm_;
  /// Logged readings that the program has yet to be given again.
  std::vector<stub::Note> owed_;
  /// The step after which the program last had its clocks on loan.
  std::uint64_t lent_at_step_ = 0;
  /// The CPU clock, less the host's count for this life.
  Duration cpu_offset_{};
  std::function<Duration()> host_cpu_time_;
};

}  // namespace perdure::process
