#include "guest/written_pages.h"

#include <fcntl.h>
#include <sys/ioctl.h>

#include <array>

#include "base/file.h"
#include "guest/memory_map.h"

namespace perdure::guest {
namespace {

// PAGEMAP_SCAN, from Linux 6.7's <linux/fs.h>, which Debian 12 lacks.
struct ScanRegion {
  std::uint64_t start, end, categories;
};
struct ScanRequest {
  std::uint64_t size, flags, start, end, walk_end, vec, vec_len, max_pages;
  std::uint64_t category_inverted, category_mask, category_anyof_mask, return_mask;
};
constexpr unsigned long pagemap_scan = _IOWR('f', 16, ScanRequest);
constexpr std::uint64_t protect_matching = 1 << 0;
constexpr std::uint64_t page_is_written = 1 << 1;
constexpr std::uint64_t page_is_file = 1 << 2;
constexpr std::uint64_t page_is_present = 1 << 3;
constexpr std::uint64_t page_is_swapped = 1 << 4;
constexpr std::uint64_t page_is_zero = 1 << 5;

Result<WrittenPages> scan_pagemap(pid_t pid, bool take_written) {
  const Fd pagemap = TRY(open_file(fmt::format("/proc/{}/pagemap", pid), O_RDONLY));
  std::array<ScanRegion, 256> found;
  // Pages never touched must not match: protecting them would fill in page tables for a whole
  // reservation. They need no protection, since a page that appears counts as written.
  ScanRequest request{.size = sizeof request,
                      .flags = take_written ? protect_matching : 0,
                      .start = user_range.start,
                      .end = user_range.end,
                      .vec = reinterpret_cast<std::uint64_t>(found.data()),
                      .vec_len = found.size(),
                      .category_inverted = page_is_file,
                      .category_mask = page_is_file | (take_written ? page_is_written : 0),
                      .category_anyof_mask = page_is_present | page_is_swapped,
                      .return_mask = page_is_zero};
  WrittenPages pages;
  while (request.start < request.end) {
    const int count = ::ioctl(pagemap.get(), pagemap_scan, &request);
    if (count < 0) return fail_errno("PAGEMAP_SCAN, which takes Linux 6.7, failed");
    if (request.walk_end <= request.start) return fail(ESRCH, "the host killed the process");
    for (const ScanRegion& region : std::span(found).first(count)) {
      (region.categories != 0 ? pages.zeroed : pages.dirty).push_back({region.start, region.end});
    }
    request.start = request.walk_end;
  }
  return pages;
}

Result<WrittenPages> scan(HostProcess& host, bool take_written) {
  TRY(host.flush());
  Result<WrittenPages> pages = scan_pagemap(host.pid(), take_written);

  // Nothing promises that the scan of a dying process fails. Linux takes a process's memory from it
  // before freeing any, so a read that works afterwards shows that the scan was whole.
  const Range probe{stub::code_address, stub::code_address + 1};
  char byte = 0;
  TRY(host.read({&probe, 1}, &byte));

  if (!pages) return host.lose(pages.error());
  return pages;
}

}  // namespace

Result<WrittenPages> take_written_pages(HostProcess& host) { return scan(host, true); }

Result<std::vector<Range>> list_own_pages(HostProcess& host) {
  return TRY(scan(host, false)).dirty;
}

}  // namespace perdure::guest
