#pragma once

// A run on separate machines has no director. Each machine works out the same timeline, and plays
// its own share of it by its own clock.

#include <string>
#include <vector>

#include "base/file.h"
#include "lab/plan/plan.h"

namespace perdure::lab {

struct MemberOptions {
  std::vector<std::string> hosts;
  int self = 0;
  /// Since 1970.
  std::int64_t start_s = 0;
  int clock_error_ms = 0;
  Path key;
  Path disk;
  Path out;
  /// A shell command, or nothing if the power is cut from elsewhere.
  std::string cut_power;
};

/// Plays until the run ends, or until this machine's next power cut. There it stops its parts,
/// makes its record safe, and waits for the cut without returning. When it is started again it
/// carries on from that cut or, on a machine that has replaced another, from the latest one due.
Result<> play_member(const Plan& plan, const MemberOptions& options, const Path& programs);

/// A line for each cue, with its seconds from the start.
std::string timeline_of(const Plan& plan);

}  // namespace perdure::lab
