#include "names/table.h"

#include <algorithm>
#include <array>
#include <tuple>

#include "base/hash.h"

namespace perdure::names {
namespace {

/// The nonce only breaks a tie between clones, so that every table picks the same one.
auto age_of(const Entry& entry) {
  return std::tuple(entry.binding(), entry.position().incarnation(), entry.position().nonce());
}

/// False unless `from` has a later one, of the entry's incarnation or of the one before that.
bool take_testament(Entry& entry, const Entry& from) {
  const Testament& offered = from.testament();
  const Testament& own = entry.testament();
  if (!from.has_testament() || from.volume() != entry.volume() ||
      offered.incarnation() + 1 < entry.position().incarnation() ||
      std::pair(offered.incarnation(), offered.running_ns()) <=
          std::pair(own.incarnation(), own.running_ns())) {
    return false;
  }
  *entry.mutable_testament() = offered;
  return true;
}

std::set<std::string> volumes_in(const std::vector<Entry>& entries) {
  std::set<std::string> volumes;
  for (const Entry& entry : entries) {
    volumes.insert(entry.volume());
    volumes.insert(entry.former_volumes().begin(), entry.former_volumes().end());
  }
  volumes.erase("");
  return volumes;
}

}  // namespace

bool share_a_volume(const std::vector<Entry>& one, const std::vector<Entry>& other) {
  const std::set<std::string> volumes = volumes_in(one);
  return std::ranges::any_of(volumes_in(other),
                             [&](const std::string& volume) { return volumes.contains(volume); });
}

Table::Row* Table::absorb(const Entry& entry) {
  const auto [place, is_new] = rows_.try_emplace(entry.name());
  Row& row = place->second;
  if (is_new || age_of(entry) > age_of(row.entry)) {
    const Entry earlier = std::move(row.entry);
    row = {.entry = entry};
    take_testament(row.entry, earlier);
    row.entry.set_running(false);
    changed_.insert(entry.name());
  }
  if (take_testament(row.entry, entry)) progressed_.insert(entry.name());
  if (age_of(entry) < age_of(row.entry)) return nullptr;

  if (row.entry.address().empty() && !entry.address().empty()) {
    row.entry.set_address(entry.address());
    changed_.insert(entry.name());
  }
  if (entry.position().commit() > row.entry.position().commit()) {
    *row.entry.mutable_position() = entry.position();
    progressed_.insert(entry.name());
  }
  return &row;
}

void Table::set_witnesses(Row& row, std::uint32_t witnesses) {
  row.witnesses = witnesses;
  if (row.entry.running() == (witnesses != 0)) return;
  row.entry.set_running(witnesses != 0);
  changed_.insert(row.entry.name());
}

void Table::merge(const Entry& entry, Source source) {
  Row* row = absorb(entry);
  if (row == nullptr) return;
  const std::uint32_t bit = 1U << source;
  set_witnesses(*row, entry.running() ? row->witnesses | bit : row->witnesses & ~bit);
}

void Table::learn(const Entry& entry) { absorb(entry); }

void Table::forget(Source source) {
  for (auto& [name, row] : rows_) set_witnesses(row, row.witnesses & ~(1U << source));
}

void Table::erase(const std::string& name) {
  rows_.erase(name);
  changed_.erase(name);
  progressed_.erase(name);
}

const Entry* Table::find(const std::string& name) const {
  const auto found = rows_.find(name);
  return found == rows_.end() ? nullptr : &found->second.entry;
}

std::vector<Entry> Table::entries() const {
  std::vector<Entry> entries;
  entries.reserve(rows_.size());
  for (const auto& [name, row] : rows_) entries.push_back(row.entry);
  return entries;
}

std::uint64_t Table::digest() const {
  std::string all;
  for (const auto& [name, row] : rows_) {
    const auto [binding, incarnation, nonce] = age_of(row.entry);
    const std::array numbers{binding, incarnation, nonce};
    all.append(name).append(1, ' ').append(row.entry.address()).append(1, ' ');
    all.append(row.entry.volume());
    all.append(reinterpret_cast<const char*>(numbers.data()), sizeof numbers);
  }
  return hash64(all);
}

std::vector<std::string> Table::take_changes() {
  std::vector<std::string> names(changed_.begin(), changed_.end());
  changed_.clear();
  return names;
}

}  // namespace perdure::names
