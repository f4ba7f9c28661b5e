#pragma once

#include <functional>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "base/id.h"
#include "base/invariant.h"
#include "base/result.h"

namespace perdure::image {

class LazyFile;
class Pager;

inline constexpr std::size_t blob_bytes_max = 8 << 20;

/// Some bytes of an earlier blob.
struct Origin {
  BlobId id;
  std::size_t offset = 0;
  std::size_t size = 0;
};

/// Collects the bulk of one checkpoint while the process is paused. Compression comes later.
///
/// Checkpoints complete in order, or the life ends. So a blob that the previous snapshot added or
/// kept may be kept by this one, and any that is not kept is gone for good.
struct Snapshot {
  /// Blobs of the previous snapshot that have rotted. What they held is to be stored again.
  std::set<BlobId> lost;
  std::vector<std::pair<BlobId, std::string>> added;
  /// Those of `added` that are named by their content, so that the store may have them already.
  std::set<BlobId> shared;
  /// Those of `added` that only repeat bytes of the previous snapshot's blobs.
  std::map<BlobId, std::vector<Origin>> origins;
  std::set<BlobId> kept;
  /// Those of either kind that a restore reads at once.
  std::set<BlobId> first;
  /// Of the blobs that are partly dead: the part that is still in use, from 0 to 1.
  std::map<BlobId, double> live_parts;
  std::set<FileId> files;
  /// Whether the next one may have shortcuts (shortcuts.h). They save writes, and take more space.
  bool allows_shortcuts = false;
  /// All of its shortcuts, which are in none of the above. Only new ones have bytes.
  std::map<BlobId, std::string> shortcuts;
  /// The blobs that a restore reads at once only if it lacks some shortcut.
  std::set<BlobId> bypassed;
  /// About how many faults it cost the program to have its writes tracked.
  std::uint64_t write_faults = 0;

  BlobId add_blob(std::string bytes) {
    INVARIANT(bytes.size() <= blob_bytes_max);
    return added.emplace_back(BlobId::random(), std::move(bytes)).first;
  }
  void share_blob(BlobId id, std::string bytes) {
    if (shared.insert(id).second) added.emplace_back(id, std::move(bytes));
  }
  void keep_blob(BlobId id) { kept.insert(id); }
  /// The image still maps or has open this pinned file.
  void keep_file(FileId id) { files.insert(id); }
};

/// A file's content at the moment it was opened: a memfd that a node's processes share.
struct PinnedFile {
  int fd = -1;
  std::uint64_t size = 0;
  /// If set, the descriptor is open only for as long as this is kept.
  std::shared_ptr<const void> loan;
  /// If set, the memfd has holes, and `reader` gives the bytes.
  std::shared_ptr<LazyFile> lazy;
  std::function<Result<std::string>(std::uint64_t offset, std::size_t count)> reader;

  /// Gives fewer bytes only at the end. It may block.
  [[nodiscard]] Result<std::string> read(std::uint64_t offset, std::size_t count) const;
};

/// What a checkpoint reaches, for a restore. Calls block, and are made off the loop.
class Source {
 public:
  virtual ~Source() = default;

  /// The bytes that were given to `add_blob`.
  [[nodiscard]] virtual Result<std::string> blob(BlobId id) = 0;
  [[nodiscard]] virtual Result<PinnedFile> file(FileId id) = 0;
  /// Without one, a restore brings in every page before the program runs.
  [[nodiscard]] virtual Pager* pager() { return nullptr; }
  /// The program was asleep, so even its hot pages are left out until it touches them.
  [[nodiscard]] virtual bool leaves_asleep() const { return false; }
};

}  // namespace perdure::image
