#pragma once

#include <memory>

#include "kernel/kernel.h"
#include "process/history/history.h"
#include "process/life/emulation.h"
#include "process/life/facilities.h"
#include "process/pins/pinned_files.h"

namespace perdure::process {

/// Turns a process's last checkpoint into a stopped host process.
class Restorer {
 public:
  struct Restored {
    Image image;
    PinnedFiles files;
    /// Null if the program had already ended.
    std::unique_ptr<kernel::Kernel> kernel;
    /// The life's connection to the trace socket, if the node has one.
    Fd trace;
  };

  /// On the loop: copies what it needs from the history.
  Restorer(const History& history, std::shared_ptr<const outside::Spec> spec, bool is_rehearsal);

  /// Off the loop. `outside` is only remembered.
  Result<Restored> run(Facilities& facilities, outside::Outside& outside) const;

 private:
  Result<Restored> restore(Facilities& facilities, outside::Outside& outside) const;

  Result<> is_readable_;
  std::shared_ptr<const outside::Spec> spec_;
  kernel::Origin origin_;
  bool is_rehearsal_;
  bool pages_on_demand_;
  bool has_other_replicas_;
  std::vector<BlobId> image_;
  /// The others that the image reaches.
  std::vector<BlobId> blobs_;
  /// How many of those, from the start, are wanted at once.
  std::size_t first_count_;
  /// How many more are, if some shortcut is not here.
  std::size_t bypassed_count_;
  std::vector<BlobId> shortcuts_;
  std::vector<FileRef> files_;
};

/// Sends one of the trace_marks, unless `trace` is empty.
void mark_trace(const Fd& trace, std::string_view mark);

}  // namespace perdure::process
