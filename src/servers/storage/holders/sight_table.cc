#include "servers/storage/holders/sight_table.h"

#include <ranges>

namespace perdure::servers::storage {
namespace {

using kit::sqlite::Blob;

constexpr int format_version = 2;
/// For earlier_holders.h, which drops it.
constexpr const char* schema = R"(
  CREATE TABLE seen_files (
    process BLOB NOT NULL, path BLOB NOT NULL, content INTEGER NOT NULL, UNIQUE (process, path))
)";
constexpr const char* to_version_2 = R"(
  CREATE TABLE sights (process BLOB, path BLOB, seen BLOB NOT NULL, PRIMARY KEY (process, path))
    WITHOUT ROWID;
  CREATE TABLE seen_blocks (
    process BLOB, path BLOB, block INTEGER, fact BLOB NOT NULL, PRIMARY KEY (process, path, block))
    WITHOUT ROWID;
  CREATE TABLE seen_extents (
    process BLOB, path BLOB, extent INTEGER, blocks INTEGER NOT NULL, hash INTEGER NOT NULL,
    PRIMARY KEY (process, path, extent)) WITHOUT ROWID;
  CREATE TABLE visitors (process BLOB PRIMARY KEY, visitor BLOB NOT NULL) WITHOUT ROWID;
)";

}  // namespace

Result<> SightTable::start() {
  TRY(database_.declare("seen", format_version, schema, {to_version_2}));
  load();
  return database_.status();
}

void SightTable::load() {
  sights_.clear();
  holders_.clear();
  files_.clear();
  edited_.clear();
  unsaved_.clear();
  erased_.clear();
  erased_holders_.clear();
  database_.each<ProcessId, std::string, std::string>(
      "SELECT process, path, seen FROM sights",
      [&](ProcessId process, const std::string& path, const std::string& seen) {
        if (!sights_[{path, process}].seen.ParseFromString(seen)) database_.report_damage();
      });
  database_.each<ProcessId, std::string, std::int64_t, std::string>(
      "SELECT process, path, block, fact FROM seen_blocks",
      [&](ProcessId process, const std::string& path, std::int64_t index, const std::string& fact) {
        Sight& sight = sights_[{path, process}];
        if (!sight.blocks[index].ParseFromString(fact)) database_.report_damage();
        if (is_changing(sight.blocks[index])) sight.changing_blocks.insert(index);
      });
  database_.each<ProcessId, std::string, std::int64_t, std::uint64_t, std::uint64_t>(
      "SELECT process, path, extent, blocks, hash FROM seen_extents",
      [&](ProcessId process, const std::string& path, std::int64_t index, std::uint64_t blocks,
          std::uint64_t hash) { sights_[{path, process}].extents[index] = {blocks, hash}; });
  for (auto& [key, sight] : sights_) {
    sight.looked_ns = Sight::long_ago;
    index(key, sight);
  }
}

void SightTable::save() {
  for (const ProcessId process : std::exchange(erased_holders_, {})) {
    database_.defer("DELETE FROM sights WHERE process = ?", process);
    database_.defer("DELETE FROM seen_blocks WHERE process = ?", process);
    database_.defer("DELETE FROM seen_extents WHERE process = ?", process);
  }
  for (const auto& [path, process] : std::exchange(erased_, {})) {
    database_.defer("DELETE FROM sights WHERE process = ? AND path = ?", process, Blob{path});
    database_.defer("DELETE FROM seen_blocks WHERE process = ? AND path = ?", process, Blob{path});
    database_.defer("DELETE FROM seen_extents WHERE process = ? AND path = ?", process, Blob{path});
  }
  for (const Key& key : std::exchange(unsaved_, {})) {
    const auto& [path, process] = key;
    Sight& sight = sights_.at(key);
    database_.defer("REPLACE INTO sights VALUES (?, ?, ?)", process, Blob{path},
                    Blob{sight.seen.SerializeAsString()});
    for (const std::int64_t index : std::exchange(sight.unsaved_blocks, {})) {
      if (const auto block = sight.blocks.find(index); block != sight.blocks.end()) {
        database_.defer("REPLACE INTO seen_blocks VALUES (?, ?, ?, ?)", process, Blob{path}, index,
                        Blob{block->second.SerializeAsString()});
      } else {
        database_.defer("DELETE FROM seen_blocks WHERE process = ? AND path = ? AND block = ?",
                        process, Blob{path}, index);
      }
    }
    for (const std::int64_t index : std::exchange(sight.unsaved_extents, {})) {
      if (const auto extent = sight.extents.find(index); extent != sight.extents.end()) {
        database_.defer("REPLACE INTO seen_extents VALUES (?, ?, ?, ?, ?)", process, Blob{path},
                        index, extent->second.seen, extent->second.hash);
      } else {
        database_.defer("DELETE FROM seen_extents WHERE process = ? AND path = ? AND extent = ?",
                        process, Blob{path}, index);
      }
    }
  }
}

const Sight* SightTable::find(const Key& key) const {
  const auto found = sights_.find(key);
  return found == sights_.end() ? nullptr : &found->second;
}

const SightTable::Holder* SightTable::holder(ProcessId process) const {
  const auto found = holders_.find(process);
  return found == holders_.end() ? nullptr : &found->second;
}

std::vector<SightTable::Key> SightTable::at(const std::string& path) const {
  std::vector<Key> keys;
  for (auto next = sights_.lower_bound({path}); next != sights_.end() && next->first.path == path;)
    keys.push_back((next++)->first);
  return keys;
}

std::vector<SightTable::Key> SightTable::within(const std::string& path) const {
  std::vector<Key> keys = at(path);
  const std::string start = path + '/';
  for (auto next = sights_.lower_bound({start});
       next != sights_.end() && next->first.path.starts_with(start);) {
    keys.push_back((next++)->first);
  }
  return keys;
}

std::vector<SightTable::Key> SightTable::of_file(const std::string& identity) const {
  const auto found = files_.find(identity);
  if (found == files_.end()) return {};
  return {found->second.begin(), found->second.end()};
}

bool SightTable::update(const Key& key, const std::function<void(Sight&)>& change) {
  const auto [place, is_new] = sights_.try_emplace(key);
  Sight& sight = place->second;
  const std::string before = sight.seen.SerializeAsString();
  if (!is_new) unindex(key, sight);
  change(sight);
  index(key, sight);
  const bool has_changed = is_new || !sight.unsaved_blocks.empty() ||
                           !sight.unsaved_extents.empty() ||
                           sight.seen.SerializeAsString() != before;
  if (has_changed) unsaved_.insert(key);
  return has_changed;
}

void SightTable::erase(const Key& key) {
  const auto gone = sights_.extract(key);
  if (gone.empty()) return;
  unindex(key, gone.mapped());
  unsaved_.erase(key);
  Holder& holder = holders_.at(key.process);
  holder.paths.erase(key.path);
  if (holder.paths.empty()) holders_.erase(key.process);
  erased_.insert(key);
}

void SightTable::erase_all(ProcessId process) {
  const auto holder = holders_.find(process);
  if (holder == holders_.end()) return;
  for (const std::string& path : holder->second.paths) {
    const Key key{path, process};
    unindex(key, sights_.extract(key).mapped());
    unsaved_.erase(key);
  }
  holders_.erase(holder);
  erased_holders_.insert(process);
}

void SightTable::index(const Key& key, const Sight& sight) {
  Holder& holder = holders_[key.process];
  holder.paths.insert(key.path);
  holder.blocks += sight.blocks.size();
  if (sight.has_file()) files_[sight.seen.identity()].insert(key);
  if (sight.has_unfinished_edits()) edited_.insert(key);
}

void SightTable::unindex(const Key& key, const Sight& sight) {
  holders_.at(key.process).blocks -= sight.blocks.size();
  edited_.erase(key);
  const auto file = files_.find(sight.seen.identity());
  if (file == files_.end()) return;
  file->second.erase(key);
  if (file->second.empty()) files_.erase(file);
}

}  // namespace perdure::servers::storage
