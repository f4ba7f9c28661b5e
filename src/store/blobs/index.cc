#include "store/blobs/index.h"

#include <algorithm>
#include <boost/unordered/unordered_flat_set.hpp>
#include <set>

namespace perdure::store {

Index::Index(std::size_t page_bytes, std::string_view file,
             const std::function<bool(const Placement&)>& accept)
    : page_entries_(page_bytes / index_entry_bytes) {
  std::vector<Home> found;
  found.reserve(file.size() / index_entry_bytes);
  for (std::size_t at = 0; at < file.size(); at += index_entry_bytes) {
    const auto placement = read_index_entry(file.substr(at, index_entry_bytes));
    if (placement) found.push_back({*placement, at / page_bytes});
  }
  std::ranges::stable_sort(found, std::greater{},
                           [](const Home& home) { return home.placement.serial; });
  if (!found.empty()) last_serial_ = found.front().placement.serial;
  boost::unordered_flat_set<BlobId, std::hash<BlobId>> seen;
  seen.reserve(found.size());
  homes_.reserve(found.size());
  for (const auto& [placement, page] : found) {
    if (seen.insert(placement.id).second && accept(placement)) settle(placement, page);
  }
}

const Placement* Index::find(BlobId id) const {
  const auto found = homes_.find(id);
  return found == homes_.end() ? nullptr : &found->second.placement;
}

std::vector<Placement> Index::list() const {
  std::vector<Placement> placements;
  placements.reserve(homes_.size());
  for (const auto& ids : pages_) {
    for (const BlobId id : ids) placements.push_back(homes_.at(id).placement);
  }
  return placements;
}

std::vector<Index::Page> Index::draft(std::span<const Placement> fresh,
                                      const std::set<std::size_t>& barred) const {
  std::vector<std::size_t> donors;
  for (std::size_t page = 0; page < pages_.size(); ++page) {
    if (!pages_[page].empty()) donors.push_back(page);
  }
  std::size_t page_count = (fresh.size() + page_entries_ - 1) / page_entries_;
  // Batches that fill their pages would leave no room to gather the sparse ones.
  if (donors.size() > 2 * homes_.size() / page_entries_ + 2) ++page_count;

  std::vector<Placement> entries(fresh.begin(), fresh.end());
  std::set<BlobId> replaced;
  for (const Placement& placement : fresh) replaced.insert(placement.id);
  while (entries.size() < page_count * page_entries_ && !donors.empty()) {
    const auto emptiest =
        std::ranges::min_element(donors, {}, [&](std::size_t page) { return pages_[page].size(); });
    for (const BlobId id : pages_[*emptiest]) {
      if (!replaced.contains(id)) entries.push_back(homes_.at(id).placement);
    }
    donors.erase(emptiest);
  }

  std::vector<Page> pages;
  std::span<const Placement> rest = entries;
  for (std::size_t number = 0; pages.size() < page_count && !rest.empty(); ++number) {
    if (barred.contains(number) || (number < pages_.size() && !pages_[number].empty())) continue;
    const auto taken = rest.first(std::min(rest.size(), page_entries_));
    pages.push_back({number, {taken.begin(), taken.end()}});
    rest = rest.subspan(taken.size());
  }
  return pages;
}

void Index::adopt(const std::vector<Page>& pages) {
  for (const Page& page : pages) {
    for (const Placement& placement : page.entries) settle(placement, page.number);
  }
}

void Index::erase(BlobId id) {
  if (const auto home = homes_.extract(id)) std::erase(pages_[home.mapped().page], id);
}

void Index::settle(const Placement& placement, std::size_t page) {
  erase(placement.id);
  homes_[placement.id] = {placement, page};
  if (page >= pages_.size()) pages_.resize(page + 1);
  pages_[page].push_back(placement.id);
}

}  // namespace perdure::store
