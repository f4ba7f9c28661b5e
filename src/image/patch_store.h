#pragma once

#include <array>
#include <map>
#include <memory>
#include <optional>

#include "image/patches.h"
#include "image/ranges.h"
#include "image/snapshot.h"

namespace perdure::image {

class SavedPages;

/// The patches of one PageStore, and the blobs that hold them. A page has one at most, which its
/// next replaces.
///
/// It finds a page's changed lines by their hashes in its whole copy. Those take 5% of the page's
/// size in memory, so it *follows* only the pages that are likely to repay that.
class PatchStore {
 public:
  enum class Reason : std::uint8_t { none, its_own_record, that_of_others };

  /// Ask it of a written page that is about to be stored whole, before `forget`.
  [[nodiscard]] Reason reason_to_follow(Address page, bool is_written_often) const;
  /// The page has been stored whole with these bytes, and has no patch.
  void follow(Address address, const char* bytes, Reason reason);
  [[nodiscard]] bool follows(Address page) const;
  /// Whether following it has spared a whole copy since its last, in any life.
  [[nodiscard]] bool has_paid(Address page) const;
  [[nodiscard]] Ranges followed_in(std::span<const Range> pages) const;

  /// For a written page that it follows. False if that had better be stored whole.
  [[nodiscard]] bool patch(Address address, const char* bytes);
  void forget(Address page);
  [[nodiscard]] std::uint32_t lines_of(Address page) const;

  /// The pages whose patches keep too many dead ones on the disk. Each is to be given to `move`.
  [[nodiscard]] Ranges plan_moves(std::size_t moves_max) const;
  void move(Address address, const char* bytes);
  [[nodiscard]] Ranges pages_in(const std::set<BlobId>& ids) const;
  /// A copy has been made of these pages with their patches. So each later patch must have those
  /// lines too, even if they go back to what they were.
  void keep_lines_of(std::span<const Range> pages);
  /// Its next change will be stored whole.
  void unfollow(Address page);

  void hand_over(SavedPages& saved, Snapshot& snapshot);
  /// Into an empty store. It gives the live patches, in the order of their pages.
  Result<std::vector<Patch>> restore(const SavedPages& saved, Source& source);
  /// With the dead ones.
  [[nodiscard]] std::size_t stored_lines() const;

 private:
  using Hashes = std::array<std::uint64_t, lines_per_page>;

  struct Page {
    /// Of its whole copy. Null unless it is followed.
    std::unique_ptr<Hashes> hashes;
    /// Of the hashes that it had when it was last patched, or 0.
    std::uint64_t digest = 0;
    /// Where its patch is, if it has one that has been handed over.
    std::uint32_t blob = 0;
    std::uint32_t index = 0;
    LineMask mask = 0;
    bool has_paid = false;
    /// Its next change counts among the successes or the failures.
    bool is_on_trial = false;
    bool is_written_lately = true;
  };

  struct Blob {
    BlobId id;
    std::string dead;
    /// These two count lines.
    std::size_t stored = 0;
    std::size_t live = 0;
    std::size_t live_patches = 0;
  };

  [[nodiscard]] static Hashes hashes_of(const char* bytes);
  void replace_patch(Address address, Page& page, LineMask mask, const char* bytes);
  void add_blob(BlobId id, const std::vector<Patch>& patches);
  void unfollow_idle_pages();

  std::map<Address, Page> pages_;
  /// By rising numbers.
  std::map<std::uint32_t, Blob> blobs_;
  std::uint32_t last_blob_ = 0;
  /// Until they are handed over.
  std::map<Address, Patch> fresh_;
  std::size_t live_lines_ = 0;
  std::uint32_t saves_ = 0;
  /// Of recent trials.
  std::uint32_t successes_ = 0;
  std::uint32_t failures_ = 0;
};

}  // namespace perdure::image
