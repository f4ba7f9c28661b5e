#pragma once

// The promises, one function for each, in a file named after its number.
// docs/design/verification.md says what each one covers.

#include <array>
#include <cstdint>
#include <string_view>

#include "lab/check/history/history.h"
#include "lab/check/properties/findings.h"

namespace perdure::lab::check {

/// Runs every check below.
void check_properties(const History& history, Findings& findings);

void check_journal(const History& history, const Process& process, Findings& findings);
void check_one_point_in_time(const History& history, const Process& process, Findings& findings);
void check_last_checkpoint(const History& history, const Process& process, Findings& findings);
void check_one_history(const History& history, const Process& process, Findings& findings);
void check_at_most_once(const History& history, const Process& process, Findings& findings);
void check_repeats(const History& history, const Process& process, Findings& findings);
void check_handles(const History& history, const Process& process, Findings& findings);
void check_order(const History& history, const Process& process, Findings& findings);
void check_no_silent_drop(const History& history, const Process& process, Findings& findings);
void check_reconnection(const History& history, const Process& process, Findings& findings);
void check_timeouts(const History& history, const Process& process, Findings& findings);
void check_upgrades(const History& history, const Process& process, Findings& findings);

void check_false_timeouts(const History& history, Findings& findings);

void check_effects(const History& history, const Volume& volume, Findings& findings);
void check_incarnations(const History& history, const Volume& volume, Findings& findings);
void check_leases(const History& history, const Volume& volume, Findings& findings);

/// How many creates, appends and transfers were caught in each state that P11 asks about.
struct OverlapCases {
  enum State : std::uint8_t { unsent, sent, applied, answered, in_checkpoint, state_count };
  static constexpr std::array<std::string_view, state_count> state_names = {
      "unsent", "sent", "applied_unanswered", "answered_unread", "in_restored_checkpoint"};
  static constexpr std::array<trace::Op, 3> ops = {trace::Op::create, trace::Op::append,
                                                   trace::Op::transfer};

  std::array<std::array<std::uint64_t, state_count>, ops.size()> counts{};

  /// If not, P11 is untested.
  [[nodiscard]] bool all_seen() const;
};

[[nodiscard]] OverlapCases count_overlap_cases(const History& history);

}  // namespace perdure::lab::check
