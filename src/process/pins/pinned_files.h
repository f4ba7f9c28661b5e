#pragma once

#include <map>
#include <memory>

#include "process/pins/uploads.h"

namespace perdure::process {

struct HeldFile {
  std::shared_ptr<const Pin> pin;
  /// Null if a record already named the file when this life began.
  Uploads::Claim claim;
};

/// The pinned files that a life may use.
using PinnedFiles = std::map<FileId, HeldFile>;

}  // namespace perdure::process
