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

/// Some process of the node waits for a page of a snapshot.
struct PageWait {
  std::string server;
  Instant since;
};

}  // namespace perdure::process
