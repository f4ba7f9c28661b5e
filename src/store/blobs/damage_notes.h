#pragma once

#include "io/disk.h"
#include "store/blobs/blob_store.h"

namespace perdure::store {

/// Keeps the IDs of some lost blobs on the disk, so that a restart finds the loss again at once.
class DamageNotes {
 public:
  /// Has the blobs checked that are noted among `files`, which are those on `disk`.
  DamageNotes(io::Loop& loop, io::Disk& disk, std::span<const std::string> files, BlobStore& blobs,
              NodeId self);

  /// Notes the blobs that are lost, and forgets those that are mended or no longer needed.
  void review();

 private:
  io::Loop& loop_;
  io::Disk& disk_;
  const BlobStore& blobs_;
  NodeId self_;
  std::set<BlobId> noted_;
  bool is_saving_ = false;
  /// Made at the first change.
  std::unique_ptr<io::Worker> worker_;
};

}  // namespace perdure::store
