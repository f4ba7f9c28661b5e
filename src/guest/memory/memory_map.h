#pragma once

#include <sys/mman.h>

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <utility>
#include <vector>

#include "base/id.h"
#include "guest/memory/gaps.h"
#include "image/pages.h"
#include "image/shared_pages.h"
#include "stub/abi.h"

namespace perdure::guest {

using image::Address;
using image::page_bytes;
using image::page_ceil;
using image::page_floor;
using image::Range;

/// All that a program can map.
inline constexpr Range user_range{0x10000, stub::vdso_address};
/// Mappings without an address go downwards from here, well below the first stack.
inline constexpr Address placement_top = stub::code_address - (1ULL << 32);

/// Added to the offset of a shared page that lies past the end of its file. That puts it past the
/// end of the SharedPages too, so that the host raises SIGBUS.
inline constexpr std::uint64_t past_shared_pages =
    image::SharedPages::window_bytes * image::SharedPages::windows_max;

/// The window of the SharedPages that holds this offset.
[[nodiscard]] constexpr Address window_of(std::uint64_t offset) {
  return offset % past_shared_pages - offset % image::SharedPages::window_bytes;
}

/// The part of a pinned file that a region shows.
struct FileView {
  FileId id;
  std::uint64_t file_size = 0;
  /// Of the region's first byte.
  std::uint64_t offset = 0;

  bool operator==(const FileView&) const = default;
};

/// Such pages, touched or not, may come to hold the program's own data.
[[nodiscard]] constexpr bool is_charged(int protection, bool has_file) {
  return has_file ? (protection & PROT_WRITE) != 0 : protection != PROT_NONE;
}

/// Pages with one protection and one backing.
struct Region {
  Range range;
  /// PROT_READ, PROT_WRITE and PROT_EXEC.
  int protection = 0;
  /// Empty for anonymous memory.
  std::optional<FileView> file;

  /// Stores reach the image's SharedPages, which save them. Any other region is private.
  [[nodiscard]] bool is_shared() const { return file && file->id == image::shared_pages_id; }
  [[nodiscard]] bool is_data() const { return (protection & PROT_WRITE) != 0 && !is_shared(); }
  [[nodiscard]] bool is_charged() const { return guest::is_charged(protection, file.has_value()); }
  /// A page wholly past the end of its file cannot be touched.
  [[nodiscard]] Address end_of_backing() const;
  bool operator==(const Region&) const = default;
};

/// Which pages are mapped, and how. It does no I/O, so its answers are the same in every life.
/// Neighbours that continue each other are always one region.
class MemoryMap {
 public:
  /// Keyed by start.
  [[nodiscard]] const std::map<Address, Region>& regions() const { return regions_; }
  [[nodiscard]] std::uint64_t mapped_bytes() const { return mapped_bytes_; }
  /// Of the regions for which `is_charged`, and `is_data`, is true.
  [[nodiscard]] std::uint64_t charged_bytes() const { return charged_bytes_; }
  [[nodiscard]] std::uint64_t data_bytes() const { return data_bytes_; }
  /// It changes with the regions that show files, and no other map ever has the same one but 0.
  [[nodiscard]] std::uint64_t files_revision() const { return files_revision_; }
  /// The region that holds `address`, or null.
  [[nodiscard]] const Region* find(Address address) const;
  /// The regions that overlap `range`, each cut to fit it.
  [[nodiscard]] std::vector<Region> within(Range range) const;
  [[nodiscard]] bool is_free(Range range) const;
  [[nodiscard]] bool is_mapped(Range range) const;
  /// The start of the highest free `size` bytes inside `bounds`.
  [[nodiscard]] std::optional<Address> find_free(std::uint64_t size, Range bounds) const;

  /// Replaces whatever was there.
  void insert(Region region);
  void erase(Range range);
  /// The windows of the SharedPages that have ceased to be mapped since this was last asked.
  [[nodiscard]] std::set<Address> take_dropped_windows() { return std::exchange(dropped_, {}); }

 private:
  using Iterator = std::map<Address, Region>::const_iterator;

  [[nodiscard]] Iterator first_ending_after(Address address) const;
  void split_at(Address address);
  void join_at(Address address);
  void remove(Range range);
  /// `sign` is 1 or -1.
  void count(const Region& region, int sign);

  std::map<Address, Region> regions_;
  std::uint64_t mapped_bytes_ = 0;
  std::uint64_t charged_bytes_ = 0;
  std::uint64_t data_bytes_ = 0;
  std::uint64_t files_revision_ = 0;
  /// How much of each window is mapped.
  std::map<Address, std::uint64_t> window_bytes_;
  std::set<Address> dropped_;
  /// Made by the first `find_free`.
  mutable std::optional<Gaps> gaps_;
};

}  // namespace perdure::guest
