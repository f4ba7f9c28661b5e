#include "guest/memory/memory_map.h"

#include <algorithm>
#include <atomic>

namespace perdure::guest {
namespace {

Region cut(Region region, Range to_fit) {
  const Range range{std::max(region.range.start, to_fit.start),
                    std::min(region.range.end, to_fit.end)};
  if (region.file) region.file->offset += range.start - region.range.start;
  region.range = range;
  return region;
}

}  // namespace

Address Region::end_of_backing() const {
  if (!file) return range.end;
  const std::uint64_t file_end = page_ceil(file->file_size);
  return range.start + std::min(file_end - std::min(file_end, file->offset), range.size());
}

const Region* MemoryMap::find(Address address) const {
  const auto entry = first_ending_after(address);
  return entry != regions_.end() && entry->first <= address ? &entry->second : nullptr;
}

std::vector<Region> MemoryMap::within(Range range) const {
  std::vector<Region> found;
  if (range.size() == 0) return found;
  for (auto entry = first_ending_after(range.start);
       entry != regions_.end() && entry->first < range.end; ++entry) {
    found.push_back(cut(entry->second, range));
  }
  return found;
}

bool MemoryMap::is_free(Range range) const {
  const auto entry = first_ending_after(range.start);
  return entry == regions_.end() || entry->first >= range.end;
}

bool MemoryMap::is_mapped(Range range) const {
  for (Address next = range.start; next < range.end;) {
    const Region* region = find(next);
    if (region == nullptr) return false;
    next = region->range.end;
  }
  return true;
}

std::optional<Address> MemoryMap::find_free(std::uint64_t size, Range bounds) const {
  if (!gaps_) {
    gaps_.emplace();
    for (const auto& [start, region] : regions_) gaps_->fill(region.range);
  }
  return gaps_->find(size, bounds);
}

void MemoryMap::insert(Region region) {
  const Range range = region.range;
  remove(range);
  regions_.emplace(range.start, region);
  count(region, 1);
  if (gaps_ && range.size() > 0) gaps_->fill(range);
  join_at(range.end);
  join_at(range.start);
}

void MemoryMap::erase(Range range) {
  remove(range);
  if (gaps_ && range.size() > 0) gaps_->free(range);
}

void MemoryMap::remove(Range range) {
  if (range.size() == 0) return;
  split_at(range.start);
  split_at(range.end);
  auto entry = regions_.lower_bound(range.start);
  while (entry != regions_.end() && entry->first < range.end) {
    count(entry->second, -1);
    entry = regions_.erase(entry);
  }
}

void MemoryMap::count(const Region& region, int sign) {
  const std::uint64_t change = region.range.size() * sign;
  mapped_bytes_ += change;
  if (region.is_charged()) charged_bytes_ += change;
  if (region.is_data()) data_bytes_ += change;
  static std::atomic<std::uint64_t> last_revision = 0;
  if (region.file) files_revision_ = ++last_revision;
  if (!region.is_shared()) return;
  const Address window = window_of(region.file->offset);
  dropped_.erase(window);
  window_bytes_[window] += change;
  if (window_bytes_[window] > 0) return;
  window_bytes_.erase(window);
  dropped_.insert(window);
}

MemoryMap::Iterator MemoryMap::first_ending_after(Address address) const {
  const auto after = regions_.upper_bound(address);
  if (after == regions_.begin()) return after;
  const auto before = std::prev(after);
  return before->second.range.end > address ? before : after;
}

void MemoryMap::split_at(Address address) {
  const Region* region = find(address);
  if (region == nullptr || region->range.start == address) return;
  regions_.emplace(address, cut(*region, {address, region->range.end}));
  regions_.at(region->range.start).range.end = address;
}

void MemoryMap::join_at(Address address) {
  const auto upper = regions_.find(address);
  if (upper == regions_.end() || upper == regions_.begin()) return;
  Region& lower = std::prev(upper)->second;
  if (lower.range.end != address) return;

  Region joined = lower;
  joined.range.end = upper->second.range.end;
  if (cut(joined, upper->second.range) != upper->second) return;
  lower = joined;
  regions_.erase(upper);
}

}  // namespace perdure::guest
