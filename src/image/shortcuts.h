#pragma once

#include <map>
#include <span>
#include <string>
#include <vector>

#include "image/page_index.h"
#include "image/snapshot.h"
#include "image/tidying.h"

namespace perdure::image {

class SavedPages;

/// The shortcuts of one PageStore.
///
/// A *shortcut* is a blob that only the process's own node stores. It holds the live pages of some
/// hot blobs that are mostly dead, and so *bypasses* them: a restore reads it in their place. That
/// tidies for one disk's writes and no traffic. The image is whole without its shortcuts, so one
/// that is missing or damaged costs only time. See journal/shortcuts.md.
///
/// Blobs are known by their places among the store's tallies. One that is bypassed gains no pages,
/// so a page in a shortcut is live exactly while it is live in a blob that this bypasses.
class Shortcuts {
 public:
  /// As in SavedBlob.shortcut.
  using Number = std::uint32_t;
  static constexpr Number none = 0;
  static constexpr std::size_t pages_max = shortcut_pages_max;
  static_assert(pages_max * page_bytes <= blob_bytes_max);

  /// Its `emptied` are the blobs that a new shortcut should bypass. `written` is how many pages the
  /// program has written since the last save.
  [[nodiscard]] Tidying plan(std::span<const Tally> tallies, std::size_t written,
                             std::size_t moves_max) const;
  /// `bytes` are those of `pages`, which are the live pages of `blobs`.
  void add(std::span<const std::uint32_t> blobs, std::span<const Range> pages, std::string bytes);
  /// The blob's place is free, or it is to be read after all.
  void forget(std::uint32_t blob) { by_blob_.erase(blob); }

  [[nodiscard]] Number bypassing(std::uint32_t blob) const;
  /// Whether it is bypassed by one that has yet to be handed over.
  [[nodiscard]] bool is_freshly_bypassed(std::uint32_t blob) const;

  /// Drops those that bypass nothing, and numbers the rest afresh.
  void hand_over(SavedPages& saved, Snapshot& snapshot);
  /// Into an empty object. `note_bypassed` follows for each blob.
  Result<> restore(const SavedPages& saved);
  Result<> note_bypassed(std::uint32_t blob, Number number);

  struct Content {
    std::vector<Run> runs;
    std::string bytes;
  };
  /// Where these pages are in a shortcut. It fails unless the source has that, and it holds them.
  [[nodiscard]] Result<Content> read(Number number, std::span<const Range> pages,
                                     Source& source) const;

 private:
  struct Shortcut {
    BlobId id;
    std::string pages;
    std::uint32_t stored = 0;
    /// Until it is handed over.
    std::string bytes;
  };

  /// Number N is at N - 1.
  std::vector<Shortcut> shortcuts_;
  std::map<std::uint32_t, Number> by_blob_;
};

}  // namespace perdure::image
