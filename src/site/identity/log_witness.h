#pragma once

#include <memory>

#include "base/file.h"

namespace perdure::site {

/// Notes on another disk how far the log of a site's only node has got, so that a snapshot of the
/// node's disk is noticed though it has missed no start.
///
/// The note follows each sync of the log, and a thread syncs it ten times a second at most. So it
/// may be that far behind after a power cut, but is never ahead of a sound disk.
class LogWitness {
 public:
  /// One with an empty path notes nothing, and passes every log.
  explicit LogWitness(Path file = {}) : file_(std::move(file)) {}

  /// Whether a folder that has seen so many starts, and whose log ends with that batch, has lost
  /// later ones. An empty log has not: it waits for its disk, or for the loss to be accepted. So
  /// that removes the note.
  Result<bool> has_lost_batches(std::uint64_t starts, std::uint64_t batch) const;

  /// Batches are noted from now on. The folder is the node's current one, with so many starts.
  Result<> begin(std::uint64_t starts);
  /// Call it before anything in the batch is acknowledged.
  void note(std::uint64_t batch) const;

 private:
  struct OpenNote;

  Path file_;
  /// Null until `begin`.
  std::shared_ptr<OpenNote> open_;
  std::uint64_t starts_ = 0;
};

}  // namespace perdure::site
