#pragma once

#include <map>
#include <set>

#include "servers/storage/pinned/holders/fact.h"
#include "servers/storage/pinned/holders/file_view.h"

namespace perdure::servers::storage {

/// What one holder of locks has read or written at one path, as that stands now.
///
/// A fact that an unfinished edit changes has the old version and the new one. The `see_` methods
/// leave such a fact alone, until `finish_edits` has dropped the old version.
struct Observation {
  Seen seen;
  /// Hashes, by the block's index.
  std::map<std::int64_t, Fact> blocks;

  /// Of a long file, so many neighbouring blocks share one hash.
  static constexpr std::int64_t extent_blocks = 64;
  struct Extent {
    /// A bit for each that has been seen.
    std::uint64_t seen = 0;
    /// Of those. One that an unfinished edit changes is left out, and is in `blocks` meanwhile.
    std::uint64_t hash = 0;
    friend bool operator==(const Extent&, const Extent&) = default;
  };
  /// There may be too many to follow the host's changes, or to read at every start. So the file's
  /// time is seen too, and these are checked only where that says nothing.
  std::map<std::int64_t, Extent> extents;

  /// Those that have changed or gone since they were saved.
  std::set<std::int64_t> unsaved_blocks;
  std::set<std::int64_t> unsaved_extents;
  /// Those with several versions.
  std::set<std::int64_t> changing_blocks;
  /// The time of change at which all of it was last seen afresh, or 0.
  std::int64_t renewed_ns = 0;
  /// When it was last found to be as it is here. It is 0 for a new one.
  std::int64_t looked_ns = 0;
  static constexpr std::int64_t long_ago = 1;
  /// Set whenever something is found to differ from what was seen.
  bool has_differed = false;

  [[nodiscard]] bool has_file() const { return is_seen(seen.size()); }
  [[nodiscard]] bool has_bytes() const { return !blocks.empty() || !extents.empty(); }
  /// Other programs may append to it.
  [[nodiscard]] bool ignores_growth() const { return seen.may_grow() && !seen.has_told_size(); }
  [[nodiscard]] bool has_unfinished_edits() const;

  void see_entry(std::int64_t entry);
  void see_listing(std::uint64_t listing);
  /// The size. If it is another file than before, also all else that was seen of that one.
  void see_file(const FileView& view);
  void see_time(const FileView& view);
  void see_block(const FileView& view, std::int64_t index);
  /// Those that have no hash of their own.
  void see_in_extents(const FileView& view, Blocks range);
  /// All that it has seen of the file, but for its extents.
  void see_again(const FileView& view);
  void forget_file();
  /// The file has been renamed from there to here.
  void take_over(const Observation& source);

  /// `view` lacks that edit.
  void expect(const FileView& view, const Intent& edit, std::int64_t number);
  [[nodiscard]] bool has_finished_edit(const EditTest& is_unfinished) const;
  void finish_edits(const FileView& view, const EditTest& is_unfinished);

  /// Whether a crash alone can have left the file with its size and bytes. A block that looks
  /// torn is judged as it is in `redone`, if there is that.
  [[nodiscard]] bool fits_bytes(const Inode& file, const EditTest& may_be_made,
                                const std::optional<FileView>& redone) const;
  [[nodiscard]] bool fits_extents(const Inode& file, const EditTest& may_be_made) const;
  /// The same for its time, which a copy may have rounded or lost.
  [[nodiscard]] bool fits_time(const Inode& file, const EditTest& may_be_made, bool is_copy) const;

 private:
  /// Says whether the fact has changed. `last_edit` is the last unfinished edit that gives it this
  /// value, or 0.
  bool observe(Fact& fact, std::int64_t value, std::int64_t last_edit);
  [[nodiscard]] bool is_in_extent(std::int64_t block) const;
  [[nodiscard]] std::uint64_t hash_of_extent(const FileView& view, std::int64_t index) const;
  void rehash_extent(const FileView& view, std::int64_t index);
  void forget_extents_from(std::int64_t index);
  /// Gives the blocks that it changes hashes of their own.
  void open_extents(const FileView& view, const Intent& edit);
};

}  // namespace perdure::servers::storage
