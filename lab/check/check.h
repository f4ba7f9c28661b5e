#pragma once

#include <nlohmann/json.hpp>

#include "base/file.h"
#include "base/result.h"

namespace perdure::lab {

struct Verdict {
  /// Every promise held, and the record was whole.
  bool passed = false;
  /// The figures, a status for each property, and the first violations of each.
  nlohmann::ordered_json result;
  /// The same for people: a few short tables and lines.
  std::string summary;
};

/// Checks the run in `folder` (see lab/record/run.h), and writes its verdict and figures there.
/// It fails only if the folder cannot be read or written: a broken promise is a Verdict.
Result<Verdict> check_run(const Path& folder);

}  // namespace perdure::lab
