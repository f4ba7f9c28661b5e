#pragma once

#include "base/file.h"
#include "base/result.h"
#include "lab/check/evidence/evidence.h"

namespace perdure::lab::check {

/// Reads a run's folder. It fails only without a run.json: whatever else is missing or damaged goes
/// into Evidence::gaps.
Result<Evidence> load_evidence(const Path& folder);

// Its parts. Each needs `evidence.run`.
void load_traces(const Path& folder, Evidence& evidence);
void load_disks(const Path& folder, Evidence& evidence);
Result<> load_journals(const Path& folder, Evidence& evidence);
void load_logs(const Path& folder, Evidence& evidence);

/// The lines that start with a time, each without that and its level.
std::vector<LogLine> parse_log(std::string_view log);

/// Fills in a disk whose `server` and `destroyed` are set.
Result<> load_server_folder(const Path& copy, Disk& disk);

}  // namespace perdure::lab::check
