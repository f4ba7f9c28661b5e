#pragma once

#include <bit>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "image/pages.h"

/// A *patch* holds the lines in which a page differs from its last whole copy.
///
/// A blob of patches has a 64-bit count, then a 64-bit word for each patch, then their lines. A
/// word is the page's number, above 16 bits that say which lines it has. All are little-endian.
namespace perdure::image {

using LineMask = std::uint16_t;
inline constexpr std::size_t lines_per_page = 16;
inline constexpr std::size_t line_bytes = page_bytes / lines_per_page;

struct Patch {
  Address page = 0;
  LineMask mask = 0;
  /// End to end.
  std::string lines;

  [[nodiscard]] static Patch cut(Address page, LineMask mask, const char* bytes);

  /// Calls `visit(offset in the page, bytes)`.
  template <typename Visit>
  void for_each_line(Visit visit) const {
    std::size_t done = 0;
    for (unsigned rest = mask; rest != 0; rest &= rest - 1, done += line_bytes)
      visit(std::countr_zero(rest) * line_bytes, std::string_view(lines).substr(done, line_bytes));
  }
};

[[nodiscard]] std::string encode_patches(const std::vector<Patch>& patches);
/// Leaves a patch with no lines in the place of each that is `dead`.
[[nodiscard]] Result<std::vector<Patch>> decode_patches(std::string_view blob,
                                                        std::string_view dead);
/// To the bytes of those pages. The patches are in the order of their pages.
void apply_patches(const std::vector<Patch>& patches, Range pages, char* bytes);

}  // namespace perdure::image
