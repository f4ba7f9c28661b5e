#include "guest/memory/host_pages.h"

#include "guest/memory/map_commands.h"
#include "io/loop_lock.h"

namespace perdure::guest {
namespace {

constexpr std::uint64_t reach_bytes_max = 4 << 20;

}  // namespace

image::Ranges anonymous_ranges(const MemoryMap& map) {
  image::Ranges ranges;
  for (const auto& [start, region] : map.regions()) {
    if (!region.file) ranges.push_back(region.range);
  }
  return ranges;
}

image::Ranges file_ranges(const MemoryMap& map) {
  image::Ranges ranges;
  for (const auto& [start, region] : map.regions()) {
    if (region.file && !region.is_shared() && region.end_of_backing() > start) {
      ranges.push_back({start, region.end_of_backing()});
    }
  }
  return ranges;
}

Result<> HostPages::reach(Range bytes) {
  const Range pages{page_floor(bytes.start), page_ceil(bytes.end)};
  if (absent_ == nullptr || absent_->is_present(pages)) return {};
  TRY(host_.flush());
  for (const Region& region : map_.within(pages)) {
    for (Address next = region.range.start; !region.file && next < region.range.end;) {
      const Range part{next, std::min(region.range.end, next + reach_bytes_max)};
      Result<> reached = absent_->fetch(part);
      if (reached) reached = absent_->fill_holes(part);
      if (!reached) return host_.lose(reached.error());
      next = part.end;
      if (io::is_job_cancelled()) return host_.lose({ECANCELED, "its life has ended"});
    }
  }
  return {};
}

Result<> HostPages::probe() {
  const Range first{stub::code_address, stub::code_address + 1};
  char byte = 0;
  return host_.read({&first, 1}, &byte);
}

/// Opens up, for a moment, pages that the program wrote and then made PROT_NONE.
Result<> HostPages::read(std::span<const Range> ranges, char* into) {
  std::vector<Range> hidden;
  for (const Range& range : ranges) {
    for (Address next = range.start; next < range.end;) {
      const Region* region = map_.find(next);
      if (region == nullptr) return host_.lose_to_tampering();
      if (region->protection == PROT_NONE && (hidden.empty() || hidden.back() != region->range)) {
        hidden.push_back(region->range);
      }
      next = region->range.end;
    }
    TRY(reach(range));
  }
  for (const Range& range : hidden) queue_protect(host_, range, PROT_READ);
  TRY(host_.read(ranges, into));
  for (const Range& range : hidden) queue_protect(host_, range, PROT_NONE);
  return {};
}

Result<> HostPages::write(std::span<const Range> ranges, const char* from) {
  if (absent_ == nullptr) return host_.write(ranges, from);
  for (const Range& range : ranges) {
    for (Address next = range.start; next < range.end;) {
      const Region* region = map_.find(next);
      if (region == nullptr) return fail(EBADMSG, "the image has a page outside its map");
      const Range part{next, std::min(range.end, region->range.end)};
      TRY(region->file ? host_.write({&part, 1}, from) : absent_->install(part, from));
      from += part.size();
      next = part.end;
    }
  }
  return {};
}

}  // namespace perdure::guest
