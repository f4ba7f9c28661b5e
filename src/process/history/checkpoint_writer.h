#pragma once

#include <functional>
#include <string>
#include <vector>

#include "image/snapshot.h"
#include "io/loop.h"
#include "process/history/dossier.h"

namespace perdure::process {

/// Takes one checkpoint from a process's pause to its record: compresses it off the loop, puts its
/// blobs on a quorum, and only then appends. Destroying it earlier abandons the checkpoint.
class CheckpointWriter {
 public:
  struct Draft {
    /// Without its blobs, and with its streams unsealed.
    Checkpoint checkpoint;
    Standing standing;
    /// A serialised Image, or empty.
    std::string image;
    image::Snapshot snapshot;
  };

  /// `on_appended` may destroy this object.
  CheckpointWriter(io::Worker& packer, Dossier& dossier, Draft draft,
                   std::function<void(LogIndex)> on_appended);

 private:
  struct Packed {
    Checkpoint checkpoint;
    std::vector<PackedBlob> blobs;
  };

  static Packed pack(Draft draft, store::Store& store);
  void put(Packed packed);
  void on_blob_done();

  Dossier& dossier_;
  Standing standing_;
  std::function<void(LogIndex)> on_appended_;
  Checkpoint checkpoint_;
  std::vector<Hold> holds_;
  std::size_t blobs_left_ = 0;
  Lifetime lifetime_;
};

}  // namespace perdure::process
