#pragma once

#include <array>
#include <bitset>
#include <cstdint>
#include <map>
#include <span>
#include <vector>

#include "base/id.h"
#include "base/result.h"
#include "image/pages.h"
#include "image/snapshot.h"

namespace perdure::image {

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

/// Knows which blob holds the last saved copy of each page of one address space, and rewrites blobs
/// so that neither their number nor their dead pages grow with the program's age.
///
/// After a failure it no longer matches the image, and must be dropped.
class PageStore {
 public:
  static constexpr std::size_t blob_pages_max = 1024;

  /// `dirty`, in rising order, holds every page written since the last save or restore.
  Result<> save(std::span<const Range> dirty, PageAccess& memory, SavedPages& saved,
                Snapshot& snapshot);
  /// Into an empty store.
  Result<> restore(const SavedPages& saved, Source& source, PageAccess& memory);

  /// These pages are gone, or are back to what their mapping starts with.
  void forget(Range range);
  [[nodiscard]] bool holds_any(Range range) const;

 private:
  /// Pages that were dirty at one save are `recent`. Every few saves they are gathered into a
  /// `working_set`. What outlives its neighbours there becomes `cold`.
  enum class Age : std::uint8_t { recent, working_set, cold };

  struct Blob {
    BlobId id;
    Age age = Age::cold;
    std::size_t page_count = 0;
    std::size_t live_count = 0;
    std::bitset<blob_pages_max> live;
  };

  /// A blob's number and a page's place in it.
  struct Slot {
    std::uint32_t used : 1 = 0;
    std::uint32_t blob : 21 = 0;
    std::uint32_t index : 10 = 0;
  };
  /// Four bytes a page, however scattered the writes are.
  using Chunk = std::array<Slot, 64>;
  static constexpr std::uint64_t chunk_bytes = std::tuple_size_v<Chunk> * page_bytes;

  using BlobNumbers = std::vector<std::uint32_t>;
  [[nodiscard]] BlobNumbers pick_recent() const;
  [[nodiscard]] BlobNumbers pick_wasteful(std::size_t dirty_count) const;
  std::vector<Address> take_pages_of(const BlobNumbers& numbers);
  Result<> store(std::span<const Address> pages, Age age, PageAccess& memory, Snapshot& snapshot);
  std::uint32_t add_blob(BlobId id, Age age, std::size_t page_count);
  void record(Address page, std::uint32_t blob, std::size_t index);
  void vacate(Slot& slot);
  void describe(SavedPages& saved) const;

  /// By number. One with no live pages is a free place.
  std::vector<Blob> blobs_;
  /// Keyed by the address of the chunk's first page.
  std::map<Address, Chunk> index_;
  std::uint64_t save_count_ = 0;
};

}  // namespace perdure::image
