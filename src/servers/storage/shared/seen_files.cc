#include "servers/storage/shared/seen_files.h"

#include "base/hash.h"
#include "servers/storage/operations/rules.h"

namespace perdure::servers::storage {
namespace {

using kit::sqlite::Blob;

constexpr int format_version = 1;
constexpr const char* schema = R"(
  CREATE TABLE seen_files (
    process BLOB NOT NULL, path BLOB NOT NULL, content INTEGER NOT NULL, UNIQUE (process, path))
)";

/// The start of a copy reads each.
constexpr std::int64_t files_max = 8192;
constexpr std::size_t notes_between_trims = 1024;
constexpr std::int64_t sample_bytes = 4096;

std::optional<std::int64_t> content_of(const Inode& file) {
  // A reader that needs rights to be lent would change the file's times.
  if (!file.is_file() || !may_access(file, R_OK)) return std::nullopt;
  return static_cast<std::int64_t>(hash64(file.stamp().size, file.digest(sample_bytes)));
}

}  // namespace

Result<> SeenFiles::start() {
  TRY(database_.declare("seen", format_version, schema));
  database_.run("DELETE FROM seen_files WHERE process NOT IN (SELECT process FROM locks)");
  load();
  return database_.status();
}

void SeenFiles::load() {
  watched_.clear();
  database_.each<ProcessId>("SELECT DISTINCT process FROM seen_files",
                            [&](ProcessId process) { watched_.insert(process); });
}

void SeenFiles::note(ProcessId process, const Inode& file, bool is_settled) {
  const Result<std::string> path = file.is_file() ? tree_.path_of(file) : fail(EISDIR);
  if (!path) return;
  // The holder could change it under another name.
  const bool has_one_name = file.status().value_or(Status{}).stx_nlink == 1;
  const auto content = is_settled && has_one_name ? content_of(file) : std::nullopt;
  if (!content) return forget(process, *path);
  watched_.insert(process);
  database_.defer("REPLACE INTO seen_files VALUES (?, ?, ?)", process, Blob{*path}, *content);
  if (++notes_ % notes_between_trims != 0) return;
  database_.defer(
      "DELETE FROM seen_files WHERE rowid IN "
      "(SELECT rowid FROM seen_files ORDER BY rowid DESC LIMIT -1 OFFSET ?)",
      files_max);
}

void SeenFiles::forget(ProcessId process, const std::string& path) {
  if (!watches(process)) return;
  // '0' is the byte after '/'.
  for (const auto& [from, to] : {std::pair(path, path + '\0'), {path + '/', path + '0'}}) {
    database_.defer("DELETE FROM seen_files WHERE process = ? AND path >= ? AND path < ?", process,
                    Blob{from}, Blob{to});
  }
}

void SeenFiles::forget_all(ProcessId process) {
  if (watched_.erase(process) > 0)
    database_.defer("DELETE FROM seen_files WHERE process = ?", process);
}

void SeenFiles::each_other(const std::function<void(ProcessId, const Inode&)>& visit) {
  for (const auto& [process, path, content] : database_.rows<ProcessId, std::string, std::int64_t>(
           "SELECT process, path, content FROM seen_files")) {
    const Result<Place> place = tree_.find(path);
    if (place && place->entry && content_of(*place->entry).value_or(content) != content)
      visit(process, *place->entry);
  }
}

}  // namespace perdure::servers::storage
