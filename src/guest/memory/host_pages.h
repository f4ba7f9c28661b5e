#pragma once

#include "guest/host/host_process.h"
#include "guest/memory/memory_map.h"
#include "image/absent_pages.h"
#include "image/page_store.h"

namespace perdure::guest {

[[nodiscard]] image::Ranges anonymous_ranges(const MemoryMap& map);
/// The private pages over files. They stop where the files do.
[[nodiscard]] image::Ranges file_ranges(const MemoryMap& map);

/// The pages of a stopped program. `absent` is null unless a restore has left some out.
class HostPages final : public image::PageAccess {
 public:
  HostPages(HostProcess& host, const MemoryMap& map, image::AbsentPages* absent = nullptr)
      : host_(host), map_(map), absent_(absent) {}

  /// Lets the node access these bytes. It blocks while absent pages are read.
  Result<> reach(Range bytes);
  /// Fails unless the host process still has its memory.
  Result<> probe();

  Result<> read(std::span<const Range> ranges, char* into) override;
  /// With `absent`, the pages have never been touched.
  Result<> write(std::span<const Range> ranges, const char* from) override;
  [[nodiscard]] bool starts_as_zeros(Address page) const override { return !map_.find(page)->file; }

 private:
  HostProcess& host_;
  const MemoryMap& map_;
  image::AbsentPages* absent_;
};

}  // namespace perdure::guest
