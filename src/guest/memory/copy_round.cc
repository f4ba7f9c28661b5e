#include "guest/memory/copy_round.h"

#include <sys/uio.h>

#include <algorithm>
#include <climits>

#include "guest/memory/use_survey.h"

namespace perdure::guest {
namespace {

using image::Range;

/// Enough to gather most working sets at once.
constexpr std::size_t moves_min = 4096;

/// No read fails: what it cannot read is noted, and left as zeros.
class RunningPages final : public image::PageAccess {
 public:
  explicit RunningPages(CopyRound& round) : round_(round) {}

  Result<> read(std::span<const Range> ranges, char* into) override {
    std::vector<iovec> remote;
    for (const Range& range : ranges) {
      if (round_.absent) TRY(round_.absent->fetch(range));
      remote.push_back({reinterpret_cast<void*>(range.start), range.size()});
    }
    while (!ranges.empty()) {
      const std::size_t count = std::min<std::size_t>(ranges.size(), IOV_MAX);
      const iovec local{into, image::count_pages(ranges.first(count)) * image::page_bytes};
      const iovec* first = &remote[remote.size() - ranges.size()];
      std::size_t moved = std::max(::process_vm_readv(round_.pid, &local, 1, first, count, 0), 0L);
      const bool is_short = moved < local.iov_len;
      for (; !ranges.empty() && moved >= ranges.front().size(); ranges = ranges.subspan(1)) {
        moved -= ranges.front().size();
        into += ranges.front().size();
      }
      if (!is_short) continue;
      into = std::fill_n(into, round_.missed.emplace_back(ranges.front()).size(), '\0');
      ranges = ranges.subspan(1);
    }
    return {};
  }

  Result<> write(std::span<const Range>, const char*) override { return fail(ENOTSUP); }

  [[nodiscard]] bool starts_as_zeros(image::Address page) const override {
    return !image::overlaps_any(round_.files, {page, page + 1});
  }

 private:
  CopyRound& round_;
};

Result<> copy(CopyRound& round) {
  const WrittenPages written =
      TRY(round.pagemap.take_written(round.anonymous, round.left_open, round.pages_max));
  for (const Range& range : written.zeroed) round.store.forget(range);
  round.dirty.insert(round.dirty.end(), written.dirty.begin(), written.dirty.end());
  round.dirty = image::unite(std::move(round.dirty));
  round.has_given_up = !written.is_whole;
  if (round.has_given_up) return {};

  if (round.ends_survey) {
    if (const Result<image::Ranges> used = read_use(round.pid)) round.store.note_use(*used);
  }
  RunningPages pages(round);
  const std::size_t moves_max =
      std::max(moves_min, image::PageStore::moves_for(image::count_pages(round.dirty)));
  TRY(round.store.copy(round.dirty, round.tidies ? moves_max : 0, pages));
  if (round.begins_survey) clear_use(round.pid);
  return {};
}

}  // namespace

void CopyRound::run() {
  if (const Result<> copied = copy(*this); !copied) failure = copied.error();
}

}  // namespace perdure::guest
