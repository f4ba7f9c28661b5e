#pragma once

#include <cstdint>
#include <functional>
#include <span>
#include <vector>

#include "base/id.h"
#include "base/result.h"
#include "image/page_index.h"
#include "image/patch_store.h"
#include "image/shortcuts.h"
#include "image/snapshot.h"
#include "image/tidying.h"

namespace perdure::image {

class SavedBlob;
class SavedPages;

/// The memory that a PageStore saves and restores. Ranges are whole pages, in rising order, and
/// their bytes lie end to end.
class PageAccess {
 public:
  virtual ~PageAccess() = default;

  virtual Result<> read(std::span<const Range> ranges, char* into) = 0;
  virtual Result<> write(std::span<const Range> ranges, const char* from) = 0;
  /// Whether this page would hold zeros if it were not restored.
  [[nodiscard]] virtual bool starts_as_zeros(Address page) const = 0;
};

/// Knows which blob holds the last saved copy of each page of one address space. It keeps the pages
/// that the program uses in blobs of their own, and among those the ones that it writes for every
/// save, which would leave waste beside the rest. It stores pages again as tidying.h says.
/// Where it may, it leaves the hot blobs untidy, and makes shortcuts (shortcuts.h).
/// A page that has changed only a little keeps its copy, and gets a patch.
///
/// After a failure it no longer matches the image, and must be dropped.
class PageStore {
 public:
  /// Copies the `dirty` pages, and up to `moves_max` others if that tidies up. It may be repeated
  /// before `hand_over`, and then a page that is dirty again replaces its earlier copy.
  Result<> copy(std::span<const Range> dirty, std::size_t moves_max, PageAccess& memory);
  /// Every page that was written since the last time, or since the restore, has been copied since.
  void hand_over(SavedPages& saved, Snapshot& snapshot);
  /// Both at once, with `moves_for` the dirty pages. Those in lost blobs count as dirty.
  Result<> save(std::span<const Range> dirty, PageAccess& memory, SavedPages& saved,
                Snapshot& snapshot);
  void set_effort(Effort effort) { effort_ = effort; }
  /// Enough to keep up with so many dirty pages at each save.
  [[nodiscard]] static std::size_t moves_for(std::size_t dirty_count);

  /// Into an empty store.
  Result<> restore(const SavedPages& saved, Source& source, PageAccess& memory);
  /// The same in two steps. The pages of blobs that are `left_out` are the caller's to bring in,
  /// and to patch.
  Result<std::vector<Patch>> restore_patches(const SavedPages& saved, Source& source) {
    return patches_.restore(saved, source);
  }
  Result<> restore(const SavedPages& saved, Source& source, PageAccess& memory,
                   const std::vector<Patch>& patches,
                   const std::function<bool(const SavedBlob&)>& left_out);

  /// The pages that need those blobs. Each will be stored whole when it is next dirty.
  [[nodiscard]] Ranges give_up(const std::set<BlobId>& ids);

  /// These pages are gone, or are back to what their mapping starts with.
  void forget(Range range);
  /// The program has lately touched these pages, and no others.
  void note_use(std::span<const Range> used);

  [[nodiscard]] const PageIndex& index() const { return index_; }
  [[nodiscard]] std::size_t size() const { return live_count_; }
  /// How many pages have been stored that had no earlier copy. It only rises.
  [[nodiscard]] std::uint64_t arrivals() const { return arrivals_; }
  /// The last `copy` that could move any would have liked to move more.
  [[nodiscard]] bool is_untidy() const { return is_untidy_; }

 private:
  /// With its Tally, a SavedBlob.
  struct Blob {
    BlobId id;
    std::string pages;
    std::string dead;
    bool covers_files = false;
    /// Until it is handed over.
    std::string bytes;
    bool is_named_by_content = false;
    /// As in Snapshot.
    std::vector<Origin> origins;
  };

  struct Page {
    Address address = 0;
    std::uint32_t heat = 0;
    /// It will most likely be written again before the next save.
    bool is_fleeting = false;
    PatchStore::Reason reason_to_follow = PatchStore::Reason::none;
  };

  /// Stores the pages that have origins apart, if they are enough to be worth a blob.
  Result<> store_by_origin(std::span<Page> pages, PageAccess& memory);
  /// Empty unless each has one.
  [[nodiscard]] std::vector<Origin> origins_of(std::span<const Page> pages) const;
  /// Gives those that must be stored whole.
  Result<Ranges> patch(std::span<const Range> dirty, PageAccess& memory);
  [[nodiscard]] bool has_shortcuts() const;
  Result<> make_shortcut(std::size_t written, std::size_t moves_max, PageAccess& memory);
  /// If the shortcut cannot be read, the blobs are.
  Result<> restore_bypassed(Shortcuts::Number shortcut, std::span<const std::uint32_t> numbers,
                            Source& source, PageAccess& memory, const std::vector<Patch>& patches);
  Result<> restore_blob(std::uint32_t number, Source& source, PageAccess& memory,
                        const std::vector<Patch>& patches);
  [[nodiscard]] Ranges live_pages(std::span<const std::uint32_t> numbers) const;
  Result<> store_alike(std::span<const Page> pages, PageAccess& memory);
  Result<> store_by_kind(std::span<Page> pages, PageAccess& memory);
  Result<> copy_again(std::span<const Run> runs, Blob& blob, PageAccess& memory);
  void take_pages(std::uint32_t number, std::uint32_t heat_min, std::vector<Page>& pages);
  /// Lists a cold blob again, as a hot one that has its wanted pages.
  void borrow_from(std::uint32_t lender);
  Result<> store(std::span<const Page> pages, PageAccess& memory);
  std::uint32_t add_blob(Blob blob, bool is_hot, std::size_t page_count);
  void record(Run run, std::uint32_t blob, std::uint32_t heat);
  void vacate(Address page, Slot& slot);
  /// The same, but the page keeps its patch.
  void leave_blob(Address page, Slot& slot);
  void set_heat(Slot& slot, std::uint32_t heat);
  [[nodiscard]] std::vector<bool> choose_first() const;

  /// These two are by number. One with no live pages is a free place.
  std::vector<Blob> blobs_;
  std::vector<Tally> tallies_;
  /// A slot's mark is its page's heat.
  PageIndex index_;
  PatchStore patches_;
  Shortcuts shortcuts_;
  bool allows_shortcuts_ = false;
  /// During a `copy`: where the pages were that it moves unchanged.
  std::map<Address, Origin> origins_;
  /// The pages that were written for this save, in any order, for the last, and for the last two.
  Ranges written_now_;
  Ranges written_last_;
  Ranges written_twice_;
  std::size_t live_count_ = 0;
  std::uint64_t arrivals_ = 0;
  bool is_untidy_ = false;
  Effort effort_ = Effort::thorough;
};

}  // namespace perdure::image
