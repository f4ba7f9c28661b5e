#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <vector>

#include "files/private/inodes.h"
#include "files/state.pb.h"
#include "image/snapshot.h"

namespace perdure::files {

/// Saves private files into checkpoints, each time only what has changed.
///
/// Changed chunks are packed into new blobs. A pack that is at least half dead, or small, is packed
/// again with them, so the blobs hold at most twice the live bytes and stay few.
class Archive {
 public:
  [[nodiscard]] SavedPrivate save(Inodes& inodes, image::Snapshot& snapshot);
  Result<> restore(Inodes& inodes, const SavedPrivate& saved, image::Source& source);

 private:
  void drop_poor_packs(InodeMap& inodes);
  void pack_unsaved_chunks(InodeMap& inodes, image::Snapshot& snapshot);
  [[nodiscard]] SavedInodes describe(Inodes& inodes) const;

  /// The size of each pack that the last checkpoint reaches.
  std::map<BlobId, std::uint32_t> packs_;
  /// As the Snapshot's, for those.
  std::map<BlobId, double> live_parts_;
  SavedPrivate last_;
  /// The revision of the inodes that `last_` holds.
  std::optional<std::uint64_t> last_revision_;
};

}  // namespace perdure::files
