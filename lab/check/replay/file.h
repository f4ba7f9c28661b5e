#pragma once

#include <vector>

#include "lab/check/replay/replay.h"

namespace perdure::lab::check {

/// All that happened to one file, under whatever names.
struct File {
  struct Change {
    const Effect* effect = nullptr;
    std::int64_t offset = 0;
  };

  std::uint64_t object = 0;
  std::int64_t size = 0;
  std::vector<Change> changes;
  std::vector<Read> reads;
};

/// Rebuilds the file's bytes change by change. Each read must match them at some point that lies
/// between its handle's writes, and between its issue and its answer (P8). Returns the last bytes.
FileImage replay_file(File& file, Findings& findings);

}  // namespace perdure::lab::check
