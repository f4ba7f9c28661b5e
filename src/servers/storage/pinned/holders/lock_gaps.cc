#include "servers/storage/pinned/holders/lock_gaps.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/time.h"
#include "legacy/servers/earlier_holders.h"
#include "servers/storage/operations/rules.h"

namespace perdure::servers::storage {
namespace {

constexpr int format_version = 3;
constexpr const char* schema = R"(
  CREATE TABLE gap_versions (since INTEGER NOT NULL, until INTEGER NOT NULL, hashes BLOB NOT NULL);
  CREATE TABLE missed_files (process BLOB, identity TEXT, PRIMARY KEY (process, identity))
    WITHOUT ROWID;
)";
constexpr const char* to_version_2 =
    "CREATE TABLE set_times (identity TEXT PRIMARY KEY, modified INTEGER NOT NULL) WITHOUT ROWID";
constexpr const char* to_version_3 = R"(
  DROP TABLE gap_versions;
  INSERT INTO missed_files SELECT DISTINCT process, 'earlier' FROM locks;
)";
/// Of a holder whose observations are incomplete, since it took its lock under an earlier release.
constexpr const char* mark_of_earlier = "earlier";

std::string mark_of_copy(std::int64_t ended_ns) { return fmt::format("copy@{}", ended_ns); }

}  // namespace

Result<std::set<ProcessId>> LockGaps::start(const Relocation& past, IntentLog& log) {
  TRY(database_.declare("gaps", format_version, schema, {to_version_2, to_version_3}));
  database_.run("DELETE FROM lock_gaps WHERE process NOT IN (SELECT process FROM locks)");
  database_.run("DELETE FROM missed_files WHERE process NOT IN (SELECT process FROM locks)");
  database_.run("DELETE FROM set_times WHERE NOT EXISTS (SELECT 1 FROM lock_gaps)");
  latest_ = gap_since(past.last_commit_ns());
  latest_.has_copy = past.has_root_moved();
  for (const auto& [process] : database_.rows<ProcessId>("SELECT DISTINCT process FROM locks")) {
    if (read_set_.is_spared(process)) continue;
    database_.run("INSERT INTO lock_gaps VALUES (?, ?, ?)", process, latest_.began_ns,
                  latest_.ended_ns);
  }
  if (latest_.has_copy) {
    database_.run("INSERT OR IGNORE INTO missed_files SELECT DISTINCT process, ? FROM locks",
                  mark_of_copy(latest_.ended_ns));
  }
  std::set<ProcessId> losers =
      judge_earlier_holders(database_, tree_, objects_, latest_.began_ns, latest_.has_copy);

  database_.each<ProcessId, std::string>(
      "SELECT process, identity FROM missed_files",
      [&](ProcessId process, const std::string& mark) { holders_[process].marks.insert(mark); });
  database_.each<ProcessId, std::int64_t, std::int64_t>(
      "SELECT process, began, ended FROM lock_gaps ORDER BY rowid",
      [&](ProcessId process, std::int64_t began_ns, std::int64_t ended_ns) {
        Holder& holder = holders_[process];
        holder.gaps.push_back({began_ns, ended_ns, holder.marks.contains(mark_of_copy(ended_ns))});
      });
  database_.each<std::string, std::int64_t>(
      "SELECT identity, modified FROM set_times",
      [&](const std::string& file, std::int64_t modified) { set_times_[file] = modified; });
  if (read_set_.has_holders()) {
    for (const std::vector<Edit> edits = TRY(log.load()); const Edit& edit : edits)
      note_unfinished(edit.intent);
  }
  TRY(database_.status());
  return losers;
}

// The files may have another clock than this host.
LockGaps::Gap LockGaps::gap_since(std::int64_t began_ns) const {
  const std::int64_t host_ns = kernel_time_ns();
  const std::int64_t now_ns = tree_.root().clock_ns().value_or(host_ns);
  const bool has_own_clock = Duration(std::abs(now_ns - host_ns)) > 1s;
  return {began_ns + (has_own_clock ? now_ns - host_ns : 0), now_ns};
}

// The last server may have made it after its last commit.
void LockGaps::note_unfinished(const Intent& intent) {
  const auto note = [&](const Inode& inode) { note_time_set(inode, inode.stamp().modified_ns); };
  if (const Result<Inode> file = objects_.open(ObjectId{intent.object()})) {
    note(*file);
    if (intent.kind() == Intent::SET_TIMES) note_time_set(*file, intent.mtime_ns());
  }
  if (is_edit(intent)) return;
  for (const std::string& path : changed_paths(intent)) {
    const Result<Place> place = tree_.find(path);
    if (place) note(place->folder);
    if (place && place->entry && makes_entry(intent)) note(*place->entry);
  }
}

void LockGaps::note_time_set(const Inode& inode, std::int64_t modified_ns) {
  const auto has_it = [&](const Gap& gap) {
    return gap.began_ns < modified_ns && modified_ns < gap.ended_ns;
  };
  const auto was_away = [&](const auto& holder) {
    return std::ranges::any_of(holder.second.gaps, has_it);
  };
  if (!read_set_.has_holders() || (!has_it(latest_) && std::ranges::none_of(holders_, was_away)))
    return;
  set_times_[inode.identity()] = modified_ns;
  database_.defer("REPLACE INTO set_times VALUES (?, ?)", inode.identity(), modified_ns);
}

void LockGaps::forget(ProcessId process) {
  if (holders_.erase(process) == 0) return;
  database_.run("DELETE FROM lock_gaps WHERE process = ?", process);
  database_.run("DELETE FROM missed_files WHERE process = ?", process);
}

void LockGaps::note_read(ProcessId process, const Inode& file, std::int64_t offset,
                         std::int64_t count) {
  const auto holder = holders_.find(process);
  if (holder == holders_.end() || !holder->second.marks.contains(mark_of_earlier)) return;
  std::int64_t& end = holder->second.read[file.identity()];
  if (offset <= end) end = std::max(end, offset + count);
}

bool LockGaps::has_read(ProcessId process, const Holder& holder, const Inode& file) const {
  if (!holder.marks.contains(mark_of_earlier)) return read_set_.has_seen_bytes(process, file);
  // It may have read an older version, and now only have read on to the end.
  const auto found = holder.read.find(file.identity());
  return found != holder.read.end() && found->second >= file.stamp().size;
}

bool LockGaps::is_written_in(const Gap& gap, const Inode& inode) const {
  const auto has = [&](std::int64_t ns) { return gap.began_ns < ns && ns < gap.ended_ns; };
  const Result<Status> found = inode.status();
  if (!found) return true;
  const Status& status = *found;
  const std::int64_t modified_ns = to_ns(status.stx_mtime);
  const auto set = set_times_.find(inode.identity());
  // No write leaves a time of modification that is later than that of change.
  if ((set != set_times_.end() && set->second == modified_ns) ||
      modified_ns > to_ns(status.stx_ctime)) {
    return false;
  }
  if (was_modified_since_birth(inode)) return !gap.has_copy && has(modified_ns);
  return has(modified_ns) || (!gap.has_copy && has(to_ns(status.stx_btime)));
}

std::optional<Period> LockGaps::gap_after(ProcessId process, std::int64_t ended_ns) const {
  const auto holder = holders_.find(process);
  if (holder == holders_.end()) return std::nullopt;
  const std::vector<Gap>& gaps = holder->second.gaps;
  // With none that ended then, it is the first.
  const auto next = std::ranges::find(gaps.rbegin(), gaps.rend(), ended_ns, &Gap::ended_ns).base();
  if (next == gaps.end()) return std::nullopt;
  return Period{next->began_ns, next->ended_ns};
}

bool LockGaps::has_time_in(const Inode& folder, std::optional<Period> period) const {
  const Gap gap = period ? Gap{period->began_ns, period->ended_ns, latest_.has_copy} : latest_;
  const auto is_written = [&](const FolderEntry& entry) {
    const Result<Inode> inode = folder.child(entry.name);
    return inode ? inode->is_file() && is_written_in(gap, *inode) : is_fault(inode.error());
  };
  if (is_written_in(gap, folder)) return true;
  const Result<std::vector<FolderEntry>> entries = folder.entries();
  return entries ? std::ranges::any_of(*entries, is_written) : is_fault(entries.error());
}

Result<> LockGaps::may_overwrite(ProcessId process, const Inode& file) {
  const auto found = holders_.find(process);
  if (found == holders_.end() || !file.is_file()) return {};
  const Holder& holder = found->second;
  const bool has_missed =
      holder.marks.contains(file.identity()) ||
      std::ranges::any_of(holder.gaps, [&](const Gap& gap) { return is_written_in(gap, file); });
  if (!has_missed || has_read(process, holder, file) || has_own_lock(process, file)) return {};
  const std::string why = fmt::format(
      "another program may have changed {} while this server was down and could not hold the "
      "caller's locks",
      file.real_path().value_or("the file"));
  spdlog::warn("process {} is refused: {}", process.hex(), why);
  return fail(EIO, "{}", why);
}

bool LockGaps::has_own_lock(ProcessId process, const Inode& file) {
  const std::string path = file.real_path().value_or("");
  const auto covers = [&](const auto& row) {
    const Result<Inode> locked = objects_.open(std::get<0>(row));
    const Result<std::string> name = locked ? locked->real_path() : fail(ENOENT);
    return (locked && locked->is(file)) ||
           (name && locked->is_file() && path.starts_with(*name + '-'));
  };
  return std::ranges::any_of(
      database_.rows<ObjectId>("SELECT DISTINCT object FROM locks WHERE process = ?", process),
      covers);
}

}  // namespace perdure::servers::storage
