#include "guest/memory/written_pages.h"

#include <fcntl.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <array>
#include <sstream>

#include "base/file.h"
#include "guest/memory/memory_map.h"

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

/// One more request costs about as much as looking at so many pages.
constexpr std::uint64_t request_bytes = 256 * page_bytes;

/// Passes each region that it finds to `take`. False if it stopped at `max_pages`.
template <typename Take>
Result<bool> scan(int pagemap, ScanRequest request, Take take) {
  std::array<ScanRegion, 256> found;
  request.size = sizeof request;
  request.vec = reinterpret_cast<std::uint64_t>(found.data());
  request.vec_len = found.size();
  do {
    const int count = ::ioctl(pagemap, pagemap_scan, &request);
    if (count < 0) return fail_errno("PAGEMAP_SCAN failed");
    if (request.walk_end <= request.start) return fail(ESRCH, "the host killed the process");
    std::ranges::for_each(std::span(found).first(count), take);
    request.start = request.walk_end;
  } while (request.start < request.end && request.max_pages == 0);
  return request.start >= request.end;
}

/// Pages never touched must not match: protecting them would fill in page tables for a whole
/// reservation. They need no protection, since a page that appears counts as written.
///
/// Linux tells a file's page from another only by its record of the page, which is slow to reach.
Result<> scan_own(int pagemap, ScanRequest request, bool may_show_files, WrittenPages& pages) {
  request.category_inverted = may_show_files ? page_is_file : 0;
  request.category_mask |= request.category_inverted;
  request.category_anyof_mask = page_is_present | page_is_swapped;
  request.return_mask = page_is_zero;
  pages.is_whole = TRY(scan(pagemap, request, [&](const ScanRegion& region) {
    image::extend(region.categories != 0 ? pages.zeroed : pages.dirty, {region.start, region.end});
  }));
  return {};
}

/// Covers all the written pages, and some others. Linux has a fast path for exactly this request.
Result<image::Ranges> find_unprotected(int pagemap) {
  image::Ranges ranges;
  const ScanRequest request{.start = user_range.start,
                            .end = user_range.end,
                            .category_mask = page_is_written,
                            .return_mask = page_is_written};
  TRY(scan(pagemap, request, [&](const ScanRegion& region) {
    const bool is_near = !ranges.empty() && region.start < ranges.back().end + request_bytes;
    image::extend(ranges, {is_near ? ranges.back().end : region.start, region.end});
  }));
  return ranges;
}

/// Whether `piece` starts inside one of `ranges`. Cuts it short where that ceases to hold.
bool fit(Range& piece, std::span<const Range> ranges) {
  const auto next = std::ranges::upper_bound(ranges, piece.start, {}, &Range::end);
  if (next == ranges.end()) return false;
  const bool is_inside = next->start <= piece.start;
  piece.end = std::min(piece.end, is_inside ? next->end : next->start);
  return is_inside;
}

/// The host's mappings that hold any page of their own.
Result<image::Ranges> find_used_mappings(pid_t pid) {
  std::istringstream text(TRY(read_file(fmt::format("/proc/{}/smaps", pid))));
  image::Ranges used;
  Range mapping;
  for (std::string label, rest; text >> label && std::getline(text, rest);) {
    if (const std::size_t dash = label.find('-'); dash != std::string::npos) {
      mapping = {std::strtoull(label.c_str(), nullptr, 16),
                 std::strtoull(&label[dash + 1], nullptr, 16)};
    } else if ((label == "Anonymous:" || label == "Swap:") && !rest.ends_with(" 0 kB")) {
      image::extend(used, mapping);
    }
  }
  return used;
}

}  // namespace

bool Pagemap::can_scan() {
  const Result<Fd> own = open_file("/proc/self/pagemap", O_RDONLY);
  ScanRequest nothing{.size = sizeof nothing};
  return own && ::ioctl(own->get(), pagemap_scan, &nothing) == 0;
}

Result<Pagemap> Pagemap::open(pid_t pid) {
  return Pagemap(TRY(open_file(fmt::format("/proc/{}/pagemap", pid), O_RDONLY)));
}

Result<WrittenPages> Pagemap::take_written(std::span<const Range> anonymous,
                                           std::span<const Range> left_open,
                                           std::uint64_t pages_max) const {
  WrittenPages pages;
  for (Range rest : TRY(find_unprotected(file_.get()))) {
    while (rest.size() > 0) {
      Range piece = rest;
      const bool is_anonymous = fit(piece, anonymous);
      const std::uint64_t flags = fit(piece, left_open) ? 0 : protect_matching;
      const ScanRequest request{.flags = flags,
                                .start = piece.start,
                                .end = piece.end,
                                .max_pages = pages_max,
                                .category_mask = page_is_written};
      TRY(scan_own(file_.get(), request, !is_anonymous, pages));
      if (pages_max != 0 && image::count_pages(pages.dirty) >= pages_max) pages.is_whole = false;
      if (!pages.is_whole) return pages;
      rest.start = piece.end;
    }
  }
  return pages;
}

Result<image::Ranges> Pagemap::list_own() const {
  WrittenPages pages;
  TRY(scan_own(file_.get(), {.start = user_range.start, .end = user_range.end}, true, pages));
  return std::move(pages.dirty);
}

Result<image::Ranges> Pagemap::list_own_among(std::span<const Range> mappings, pid_t pid) const {
  constexpr std::uint64_t present_or_swapped = 3ULL << 62;
  constexpr std::uint64_t of_file = 1ULL << 61;
  // So much is mostly reservations.
  constexpr std::uint64_t many_pages = 1 << 18;
  image::Ranges used;
  if (image::count_pages(mappings) > many_pages)
    mappings = used = image::intersect(mappings, TRY(find_used_mappings(pid)));

  image::Ranges own;
  std::vector<std::uint64_t> entries(4096);
  for (Range rest : mappings) {
    while (rest.size() > 0) {
      const auto part =
          std::span(entries).first(std::min(entries.size(), rest.size() / page_bytes));
      const auto offset = static_cast<off_t>(rest.start / page_bytes * sizeof part[0]);
      if (std::cmp_not_equal(::pread(file_.get(), part.data(), part.size_bytes(), offset),
                             part.size_bytes())) {
        return fail(ESRCH, "the host killed the process");
      }
      for (const std::uint64_t entry : part) {
        if ((entry & present_or_swapped) != 0 && (entry & of_file) == 0)
          image::extend(own, image::page_at(rest.start));
        rest.start += page_bytes;
      }
    }
  }
  return own;
}

}  // namespace perdure::guest
