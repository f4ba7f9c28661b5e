#pragma once

#include <sys/types.h>

#include "base/fd.h"
#include "base/result.h"
#include "image/ranges.h"

namespace perdure::guest {

struct WrittenPages {
  image::Ranges dirty;
  /// Pages that the host now backs with its shared page of zeros, so they need not be read.
  image::Ranges zeroed;
  /// False if the scan stopped at its limit.
  bool is_whole = true;
};

/// Finds a host process's pages. It is safe on any thread, even while the program runs.
///
/// Nothing promises that the scan of a dying process fails. Linux takes a process's memory from it
/// before freeing any, so a read that works afterwards shows that the scan was whole.
class Pagemap {
 public:
  static Result<Pagemap> open(pid_t pid);
  /// False if this Linux lacks PAGEMAP_SCAN, which all but `list_own_among` need.
  [[nodiscard]] static bool can_scan();

  /// The pages that the program or the node has written since they were last protected. They are
  /// protected again, but for those in `left_open`. A page that still shows its file is never among
  /// them. Naming the `anonymous` regions makes it quicker. A `pages_max` of 0 means no limit.
  [[nodiscard]] Result<WrittenPages> take_written(std::span<const image::Range> anonymous,
                                                  std::span<const image::Range> left_open = {},
                                                  std::uint64_t pages_max = 0) const;
  /// Every page that differs from what its mapping starts with. Changes nothing.
  [[nodiscard]] Result<image::Ranges> list_own() const;
  /// The same, for the private mappings of process `pid`. It looks at each of their pages.
  [[nodiscard]] Result<image::Ranges> list_own_among(std::span<const image::Range> mappings,
                                                     pid_t pid) const;

 private:
  explicit Pagemap(Fd file) : file_(std::move(file)) {}

  Fd file_;
};

}  // namespace perdure::guest
