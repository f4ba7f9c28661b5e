#include "servers/storage/pinned/holders/read_set_table.h"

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

Result<> ReadSetTable::start() {
  TRY(database_.declare("seen", format_version, schema, {to_version_2}));
  load();
  return database_.status();
}

void ReadSetTable::load() {
  read_set_.clear();
  holders_.clear();
  files_.clear();
  edited_.clear();
  unsaved_.clear();
  erased_.clear();
  erased_holders_.clear();
  database_.each<ProcessId, std::string, std::string>(
      "SELECT process, path, seen FROM sights",
      [&](ProcessId process, const std::string& path, const std::string& seen) {
        if (!read_set_[{path, process}].seen.ParseFromString(seen)) database_.report_damage();
      });
  database_.each<ProcessId, std::string, std::int64_t, std::string>(
      "SELECT process, path, block, fact FROM seen_blocks",
      [&](ProcessId process, const std::string& path, std::int64_t index, const std::string& fact) {
        Observation& observation = read_set_[{path, process}];
        if (!observation.blocks[index].ParseFromString(fact)) database_.report_damage();
        if (is_changing(observation.blocks[index])) observation.changing_blocks.insert(index);
      });
  database_.each<ProcessId, std::string, std::int64_t, std::uint64_t, std::uint64_t>(
      "SELECT process, path, extent, blocks, hash FROM seen_extents",
      [&](ProcessId process, const std::string& path, std::int64_t index, std::uint64_t blocks,
          std::uint64_t hash) { read_set_[{path, process}].extents[index] = {blocks, hash}; });
  for (auto& [key, observation] : read_set_) {
    observation.looked_ns = Observation::long_ago;
    index(key, observation);
  }
}

void ReadSetTable::save() {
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
    Observation& observation = read_set_.at(key);
    database_.defer("REPLACE INTO sights VALUES (?, ?, ?)", process, Blob{path},
                    Blob{observation.seen.SerializeAsString()});
    for (const std::int64_t index : std::exchange(observation.unsaved_blocks, {})) {
      if (const auto block = observation.blocks.find(index); block != observation.blocks.end()) {
        database_.defer("REPLACE INTO seen_blocks VALUES (?, ?, ?, ?)", process, Blob{path}, index,
                        Blob{block->second.SerializeAsString()});
      } else {
        database_.defer("DELETE FROM seen_blocks WHERE process = ? AND path = ? AND block = ?",
                        process, Blob{path}, index);
      }
    }
    for (const std::int64_t index : std::exchange(observation.unsaved_extents, {})) {
      if (const auto extent = observation.extents.find(index);
          extent != observation.extents.end()) {
        database_.defer("REPLACE INTO seen_extents VALUES (?, ?, ?, ?, ?)", process, Blob{path},
                        index, extent->second.seen, extent->second.hash);
      } else {
        database_.defer("DELETE FROM seen_extents WHERE process = ? AND path = ? AND extent = ?",
                        process, Blob{path}, index);
      }
    }
  }
}

const Observation* ReadSetTable::find(const Key& key) const {
  const auto found = read_set_.find(key);
  return found == read_set_.end() ? nullptr : &found->second;
}

const ReadSetTable::Holder* ReadSetTable::holder(ProcessId process) const {
  const auto found = holders_.find(process);
  return found == holders_.end() ? nullptr : &found->second;
}

std::vector<ReadSetTable::Key> ReadSetTable::at(const std::string& path) const {
  std::vector<Key> keys;
  for (auto next = read_set_.lower_bound({path});
       next != read_set_.end() && next->first.path == path;)
    keys.push_back((next++)->first);
  return keys;
}

std::vector<ReadSetTable::Key> ReadSetTable::within(const std::string& path) const {
  std::vector<Key> keys = at(path);
  const std::string start = path + '/';
  for (auto next = read_set_.lower_bound({start});
       next != read_set_.end() && next->first.path.starts_with(start);) {
    keys.push_back((next++)->first);
  }
  return keys;
}

std::vector<ReadSetTable::Key> ReadSetTable::of_file(const std::string& identity) const {
  const auto found = files_.find(identity);
  if (found == files_.end()) return {};
  return {found->second.begin(), found->second.end()};
}

bool ReadSetTable::update(const Key& key, const std::function<void(Observation&)>& change) {
  const auto [place, is_new] = read_set_.try_emplace(key);
  Observation& observation = place->second;
  const std::string before = observation.seen.SerializeAsString();
  if (!is_new) unindex(key, observation);
  change(observation);
  index(key, observation);
  const bool has_changed = is_new || !observation.unsaved_blocks.empty() ||
                           !observation.unsaved_extents.empty() ||
                           observation.seen.SerializeAsString() != before;
  if (has_changed) unsaved_.insert(key);
  return has_changed;
}

void ReadSetTable::erase(const Key& key) {
  const auto gone = read_set_.extract(key);
  if (gone.empty()) return;
  unindex(key, gone.mapped());
  unsaved_.erase(key);
  Holder& holder = holders_.at(key.process);
  holder.paths.erase(key.path);
  if (holder.paths.empty()) holders_.erase(key.process);
  erased_.insert(key);
}

void ReadSetTable::erase_all(ProcessId process) {
  const auto holder = holders_.find(process);
  if (holder == holders_.end()) return;
  for (const std::string& path : holder->second.paths) {
    const Key key{path, process};
    unindex(key, read_set_.extract(key).mapped());
    unsaved_.erase(key);
  }
  holders_.erase(holder);
  erased_holders_.insert(process);
}

void ReadSetTable::index(const Key& key, const Observation& observation) {
  Holder& holder = holders_[key.process];
  holder.paths.insert(key.path);
  holder.blocks += observation.blocks.size();
  if (observation.has_file()) files_[observation.seen.identity()].insert(key);
  if (observation.has_unfinished_edits()) edited_.insert(key);
}

void ReadSetTable::unindex(const Key& key, const Observation& observation) {
  holders_.at(key.process).blocks -= observation.blocks.size();
  edited_.erase(key);
  const auto file = files_.find(observation.seen.identity());
  if (file == files_.end()) return;
  file->second.erase(key);
  if (file->second.empty()) files_.erase(file);
}

}  // namespace perdure::servers::storage
