#pragma once

#include <algorithm>
#include <array>
#include <map>
#include <optional>
#include <string_view>

#include "image/ranges.h"

namespace perdure::image {

inline constexpr std::size_t blob_pages_max = 1024;

/// Which blob holds a page, and where in it.
struct Slot {
  std::uint32_t used : 1 = 0;
  /// For the index's owner.
  std::uint32_t mark : 2 = 0;
  std::uint32_t blob : 19 = 0;
  std::uint32_t index : 10 = 0;
};

/// Pages that are neighbours both in memory and in a blob.
struct Run {
  Range range;
  /// Of the first, in the blob.
  std::uint32_t index = 0;
};

/// These two are for SavedBlob.dead.
[[nodiscard]] inline bool is_dead(std::string_view dead, std::size_t index) {
  return index / 8 < dead.size() && (dead[index / 8] >> (index % 8) & 1) != 0;
}
inline void mark_dead(std::string& dead, std::size_t index) {
  if (index / 8 >= dead.size()) dead.resize(index / 8 + 1);
  dead[index / 8] = static_cast<char>(dead[index / 8] | 1 << (index % 8));
}

/// Of a blob with these two fields of a SavedBlob.
[[nodiscard]] std::vector<Run> live_runs(std::string_view pages, std::string_view dead);

/// A Slot for each page. It takes four bytes a page, however scattered they are.
class PageIndex {
 public:
  /// Null unless it is used.
  [[nodiscard]] Slot* find(Address page);
  void assign(Run run, std::uint32_t blob, std::uint32_t mark);
  /// The lowest used page in `range`.
  [[nodiscard]] std::optional<Address> first_in(Range range) const;
  /// From the first used page in `range` to the last.
  [[nodiscard]] std::optional<Range> hull(Range range) const;

  /// Calls `visit(page, slot)` for the used slots in `range`, in order. It may clear them.
  template <typename Visit>
  void for_each(Range range, Visit visit) {
    auto entry = chunks_.lower_bound(base_of(range.start));
    while (entry != chunks_.end() && entry->first < range.end) {
      auto& [base, chunk] = *entry;
      const Address end = std::min(range.end, base + chunk_bytes);
      for (Address page = std::max(range.start, base); page < end; page += page_bytes) {
        Slot& slot = chunk[(page - base) / page_bytes];
        if (is_used(slot)) visit(page, slot);
      }
      entry = std::ranges::any_of(chunk, is_used) ? std::next(entry) : chunks_.erase(entry);
    }
  }

 private:
  using Chunk = std::array<Slot, 64>;
  static constexpr std::uint64_t chunk_bytes = std::tuple_size_v<Chunk> * page_bytes;

  static Address base_of(Address page) { return page - page % chunk_bytes; }
  static bool is_used(Slot slot) { return slot.used != 0; }

  /// By the address of the first page. Each has a used slot.
  std::map<Address, Chunk> chunks_;
};

}  // namespace perdure::image
