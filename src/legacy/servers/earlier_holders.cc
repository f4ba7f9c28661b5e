#include "legacy/servers/earlier_holders.h"

#include <spdlog/spdlog.h>

#include "base/hash.h"
#include "servers/storage/operations/rules.h"

namespace perdure::servers::storage {
namespace {

constexpr std::int64_t sample_bytes = 4096;

bool has_table(kit::sqlite::Database& database, std::string_view name) {
  return database.value<int>("SELECT 1 FROM sqlite_master WHERE name = ?", name).has_value();
}

/// In a copy, every time of change is new.
std::optional<Inode> entry_changed_since(const Tree& tree, const std::string& path,
                                         std::int64_t time_ns) {
  const Result<Place> place = tree.find(path);
  if (!place || !place->entry || to_ns(place->entry->first_status().stx_ctime) <= time_ns)
    return std::nullopt;
  return place->entry;
}

void mark_changed_files(kit::sqlite::Database& database, const Tree& tree, Objects& objects,
                        std::int64_t gap_began_ns) {
  for (const auto& [process, path, content] : database.rows<ProcessId, std::string, std::uint64_t>(
           "SELECT process, path, content FROM seen_files "
           "WHERE process IN (SELECT process FROM locks)")) {
    const std::optional<Inode> file = entry_changed_since(tree, path, gap_began_ns);
    // The row of an open file lacks its holder's own writes.
    if (!file || !file->is_file() || objects.id_of(*file) || !may_access(*file, R_OK) ||
        hash64(file->stamp().size, file->digest(sample_bytes)) == content) {
      continue;
    }
    database.run("INSERT OR IGNORE INTO missed_files VALUES (?, ?)", process, file->identity());
  }
}

std::optional<std::string> find_swapped_way(kit::sqlite::Database& database, const Tree& tree,
                                            std::int64_t gap_began_ns, bool is_copy) {
  for (const auto& [path, sign] :
       database.rows<std::string, std::string>("SELECT path, sign FROM ways WHERE is_holders")) {
    const std::optional<Inode> entry = entry_changed_since(tree, path, gap_began_ns);
    if (!entry) continue;
    if (entry->is_link() ? sign != "->" + entry->link_target().value_or("")
                         : entry->is_folder() && !is_copy && sign != entry->identity()) {
      return path;
    }
  }
  return std::nullopt;
}

}  // namespace

std::set<ProcessId> judge_earlier_holders(kit::sqlite::Database& database, const Tree& tree,
                                          Objects& objects, std::int64_t gap_began_ns,
                                          bool is_copy) {
  std::set<ProcessId> losers;
  if (has_table(database, "seen_files")) {
    mark_changed_files(database, tree, objects, gap_began_ns);
    database.script("DROP TABLE seen_files");
  }
  if (!has_table(database, "ways")) return losers;
  if (const auto path = find_swapped_way(database, tree, gap_began_ns, is_copy)) {
    for (const auto& [process] : database.rows<ProcessId>("SELECT DISTINCT process FROM locks")) {
      spdlog::warn("process {} loses its locks: /{} was replaced while this server was down",
                   process.hex(), *path);
      losers.insert(process);
    }
  }
  database.script("DROP TABLE ways; DELETE FROM versions WHERE owner = 'ways'");
  return losers;
}

}  // namespace perdure::servers::storage
