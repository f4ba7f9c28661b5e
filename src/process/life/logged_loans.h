#pragma once

#include <functional>

#include "outside/loans.h"
#include "process/calls/logged_calls.h"
#include "process/life/logged_clocks.h"
#include "process/life/logged_streams.h"

namespace perdure::process {

/// Lends a process's clocks, output and call numbers to its stub, and logs what that did with them.
class LoggedLoans final : public outside::Loans {
 public:
  /// `has_change` says that there is something for which a waiting program must be woken.
  LoggedLoans(Tape& tape, LoggedClocks& clocks, LoggedStreams& streams, const LoggedCalls& calls,
              std::function<bool()> has_change)
      : tape_(tape),
        clocks_(clocks),
        streams_(streams),
        calls_(calls),
        has_change_(std::move(has_change)) {}

  outside::LoanTerms lend() override;
  void take_readings(std::span<const stub::Note> readings, bool has_cpu_time,
                     std::string_view output) override;
  [[nodiscard]] bool has_room_for_output(std::size_t bytes) const override;
  void note_turn_end(std::string_view how) override;

 private:
  Tape& tape_;
  LoggedClocks& clocks_;
  LoggedStreams& streams_;
  const LoggedCalls& calls_;
  std::function<bool()> has_change_;
};

}  // namespace perdure::process
