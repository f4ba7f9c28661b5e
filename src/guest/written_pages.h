#pragma once

#include <vector>

#include "base/result.h"
#include "guest/host_process.h"
#include "image/pages.h"

namespace perdure::guest {

/// In rising order.
struct WrittenPages {
  std::vector<image::Range> dirty;
  /// Pages that the host now backs with its shared page of zeros, so they need not be read.
  std::vector<image::Range> zeroed;
};

/// The pages that the program or the node has written since the last call, which are then
/// write-protected again. A page that still shows its file is never among them.
Result<WrittenPages> take_written_pages(HostProcess& host);

/// Every page that differs from what its mapping starts with, in rising order. Changes nothing.
Result<std::vector<image::Range>> list_own_pages(HostProcess& host);

}  // namespace perdure::guest
