#pragma once

// On separate machines, each keeps a folder like a run's. Its run.json and trace are one level
// down, in a sitting: a folder for each time that the lab was started there.

#include <span>

#include "lab/record/run.h"

namespace perdure::lab {

/// As FaultRecord::start: the power cut that ended the machine's sitting before this one.
inline constexpr Time carried_over = 0;

inline Path sitting_folder(const Path& member, Time began) {
  return member / "sittings" / std::to_string(began);
}

/// Syncs each of the record's files and folders, and nothing else on their disk.
Result<> sync_record(const Path& member);

/// Makes a run's folder from every machine's, those of replaced machines included.
Result<> merge_records(std::span<const Path> members, const Path& folder);

}  // namespace perdure::lab
