#pragma once

#include <vector>

#include "image/page_store.h"

namespace perdure::guest {

/// Finds the pages that have changed, on a host that cannot track writes. It reads them all, so the
/// program must stay stopped from then until they are copied.
class PageHashes {
 public:
  /// `own` is every page that may differ from what its mapping starts with. Gives those that are
  /// not as they were at the last call.
  Result<image::Ranges> take_changed(std::span<const image::Range> own, image::PageAccess& memory);
  /// These will count as changed.
  void forget(image::Range range);

 private:
  struct Page {
    image::Address address = 0;
    /// 0 once it is forgotten.
    std::uint64_t hash = 0;

    bool operator==(const Page&) const = default;
  };

  /// In rising order.
  std::vector<Page> pages_;
};

}  // namespace perdure::guest
