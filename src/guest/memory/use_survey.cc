#include "guest/memory/use_survey.h"

#include <fcntl.h>

#include <charconv>

#include "base/file.h"
#include "base/hash.h"
#include "guest/memory/map_commands.h"

namespace perdure::guest {
namespace {

/// The marks are read at the checkpoint after this has passed.
constexpr Duration watch_min = 8s;
constexpr Duration rest_max = 10min;

/// A part costs about as much as copying ten pages.
constexpr std::uint64_t part_pages_min = 4;
constexpr std::uint64_t part_pages_max = 64;
constexpr std::uint64_t parts_per_region_max = 2048;
constexpr std::uint64_t parts_max = 4096;

std::uint64_t number_in(std::string_view text, int base) {
  text.remove_prefix(std::min(text.find_first_not_of(' '), text.size()));
  std::uint64_t number = 0;
  std::from_chars(text.begin(), text.end(), number, base);
  return number;
}

/// Of one mapping.
struct Marks {
  Range range;
  std::uint64_t resident_bytes = 0;
  std::uint64_t marked_bytes = 0;
};

/// A mapping's first line starts with its addresses, and each of the rest with a capital.
std::vector<Marks> parse_smaps(std::string_view text) {
  std::vector<Marks> all;
  while (!text.empty()) {
    const std::string_view line = text.substr(0, text.find('\n'));
    text.remove_prefix(std::min(line.size() + 1, text.size()));
    const auto bytes = [&] { return number_in(line.substr(line.find(':') + 1), 10) << 10; };
    if (!line.empty() && std::isupper(line[0]) == 0) {
      all.push_back({{number_in(line, 16), number_in(line.substr(line.find('-') + 1), 16)}});
    } else if (!all.empty() && line.starts_with("Rss:")) {
      all.back().resident_bytes = bytes();
    } else if (!all.empty() && line.starts_with("Referenced:")) {
      all.back().marked_bytes = bytes();
    }
  }
  return all;
}

}  // namespace

void UseSurvey::on_begun(Instant now, const image::PageStore& store) {
  began_ = now;
  arrivals_at_start_ = store.arrivals();
}

void UseSurvey::on_ended() {
  has_ended_ = owes_join_ = true;
  began_.reset();
  is_divided_ = false;
  next_.reset();
}

void UseSurvey::advance(Instant now, const image::PageStore& store,
                        std::span<const image::Range> anonymous, HostProcess& host) {
  if (std::exchange(owes_join_, false)) queue_change(host, stub::Command::Kind::join, user_range);
  if (!next_) {
    // Processes that began together must not all survey together again.
    const Duration rest = std::exchange(rest_, std::min(4 * rest_, rest_max));
    next_ = now + rest / 2 + Duration(hash64(now.time_since_epoch().count(), 0) % rest.count());
  }
  if (!began_ || is_divided_) return;
  // A program that is still loading touches pages that it may never use again.
  if (store.arrivals() - arrivals_at_start_ > store.size() / 4) return began_.reset();
  if (now - *began_ < watch_min) return;

  is_divided_ = true;
  std::uint64_t parts = 0;
  for (const Range& region : anonymous) {
    const Range hull = store.index().hull(region).value_or(Range{});
    const std::uint64_t pages = hull.size() / page_bytes;
    const std::uint64_t part_pages = std::max(part_pages_min, pages / parts_per_region_max);
    if (pages == 0 || part_pages > part_pages_max || parts + pages / part_pages > parts_max)
      continue;
    parts += pages / part_pages;
    host.queue({.kind = stub::Command::Kind::divide,
                .address = hull.start,
                .size = hull.size(),
                .argument = part_pages * page_bytes});
  }
}

void clear_use(pid_t pid) {
  constexpr std::string_view anonymous_pages = "2";
  const Result<Fd> file = open_file(fmt::format("/proc/{}/clear_refs", pid), O_WRONLY);
  if (file) std::ignore = write_all(file->get(), anonymous_pages);
}

Result<image::Ranges> read_use(pid_t pid) {
  const std::vector<Marks> all = parse_smaps(TRY(read_file(fmt::format("/proc/{}/smaps", pid))));
  image::Ranges used;
  for (std::size_t i = 0; i < all.size(); ++i) {
    Range range = all[i].range;
    const std::uint64_t marked = std::min(all[i].marked_bytes, range.size());
    const bool is_part = range.size() <= part_pages_max * page_bytes;
    if (marked == 0 || (!is_part && 2 * marked < all[i].resident_bytes)) continue;
    // A few marks beside a wholly marked part are most likely where one object ends.
    const auto is_full = [&](std::size_t n, Address start) {
      return n < all.size() && all[n].range == Range{start, start + range.size()} &&
             all[n].marked_bytes == range.size();
    };
    const bool follows = is_full(i - 1, range.start - range.size());
    const bool leads = is_full(i + 1, range.end);
    if (is_part && follows && !leads) range.end = range.start + marked;
    if (is_part && leads && !follows) range.start = range.end - marked;
    used.push_back(range);
  }
  return image::unite(std::move(used));
}

}  // namespace perdure::guest
