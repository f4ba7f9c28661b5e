#include "image/page_index.h"

namespace perdure::image {

std::vector<Run> live_runs(std::string_view pages, std::string_view dead) {
  std::vector<Run> runs;
  std::uint32_t index = 0;
  for (const Range& range : decode(pages)) {
    Address page = range.start;
    for (; page < range.end && index / 8 < dead.size(); page += page_bytes, ++index) {
      if (is_dead(dead, index)) continue;
      if (runs.empty() || runs.back().range.end != page) runs.push_back({{page, page}, index});
      runs.back().range.end += page_bytes;
    }
    if (page < range.end) runs.push_back({{page, range.end}, index});
    index += (range.end - page) / page_bytes;
  }
  return runs;
}

Slot* PageIndex::find(Address page) {
  const auto entry = chunks_.find(base_of(page));
  if (entry == chunks_.end()) return nullptr;
  Slot& slot = entry->second[page % chunk_bytes / page_bytes];
  return is_used(slot) ? &slot : nullptr;
}

void PageIndex::assign(Run run, std::uint32_t blob, std::uint32_t mark) {
  for (Address page = run.range.start; page < run.range.end;) {
    const Address base = base_of(page);
    Chunk& chunk = chunks_.try_emplace(chunks_.end(), base)->second;
    for (const Address end = std::min(run.range.end, base + chunk_bytes); page < end;
         page += page_bytes) {
      chunk[(page - base) / page_bytes] = {1, mark, blob, run.index++};
    }
  }
}

std::optional<Address> PageIndex::first_in(Range range) const {
  auto entry = chunks_.lower_bound(base_of(range.start));
  for (; entry != chunks_.end() && entry->first < range.end; ++entry) {
    const auto& [base, chunk] = *entry;
    const Address end = std::min(range.end, base + chunk_bytes);
    for (Address page = std::max(range.start, base); page < end; page += page_bytes) {
      if (is_used(chunk[(page - base) / page_bytes])) return page;
    }
  }
  return std::nullopt;
}

std::optional<Range> PageIndex::hull(Range range) const {
  const std::optional<Address> first = first_in(range);
  if (!first) return std::nullopt;
  for (auto entry = chunks_.lower_bound(range.end);;) {
    const auto& [base, chunk] = *--entry;
    for (Address end = std::min(range.end, base + chunk_bytes); end > base; end -= page_bytes) {
      if (is_used(chunk[(end - base) / page_bytes - 1])) return Range{*first, end};
    }
  }
}

}  // namespace perdure::image
