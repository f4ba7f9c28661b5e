#pragma once

#include <memory>
#include <optional>

#include "guest/memory/written_pages.h"
#include "image/absent_pages.h"
#include "image/page_store.h"

namespace perdure::guest {

/// Scans and copies a host process's written pages off the loop, perhaps while the program runs.
///
/// Each page is protected before it is read, so the next scan finds any that was torn. The loop may
/// change the map or write meanwhile. It notes where, and afterwards has those pages copied again.
/// The round owns all that it touches, and so may outlive the address space.
struct CopyRound {
  pid_t pid = 0;
  Pagemap pagemap;
  image::PageStore store;
  std::shared_ptr<image::AbsentPages> absent;
  /// These two are of the map as the round began.
  image::Ranges anonymous;
  image::Ranges files;
  image::Ranges left_open;
  /// If it finds so many dirty pages, it copies none. 0 means no limit.
  std::uint64_t pages_max = 0;
  bool tidies = false;
  bool ends_survey = false;
  bool begins_survey = false;
  /// Known to be dirty before the scan. Afterwards, all that was.
  image::Ranges dirty;

  /// Afterwards, the pages that it could not read.
  image::Ranges missed;
  /// It met `pages_max`. Then `dirty` has only those that it had found by then.
  bool has_given_up = false;
  std::optional<Error> failure;

  void run();
};

}  // namespace perdure::guest
