#include "servers/storage/shared/lock_gaps.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <sstream>

#include "base/time.h"

namespace perdure::servers::storage {
namespace {

constexpr int format_version = 2;
constexpr const char* schema = R"(
  CREATE TABLE gap_versions (since INTEGER NOT NULL, until INTEGER NOT NULL, hashes BLOB NOT NULL);
  CREATE TABLE missed_files (process BLOB, identity TEXT, PRIMARY KEY (process, identity))
    WITHOUT ROWID;
)";
constexpr const char* to_version_2 =
    "CREATE TABLE set_times (identity TEXT PRIMARY KEY, modified INTEGER NOT NULL) WITHOUT ROWID";

constexpr std::size_t opened_max = 4096;

using Period = std::pair<std::int64_t, std::int64_t>;

/// By the clock of the files under `root`.
Period gap_since(std::int64_t began_ns, bool follows_stop, const Inode& folder, const Inode& root) {
  const Duration host_time = std::chrono::system_clock::now().time_since_epoch();
  const std::int64_t now = folder.clock_ns().value_or(host_time.count());
  timespec up{};
  ::clock_gettime(CLOCK_BOOTTIME, &up);
  // A power cut may have taken the last times of the server's own files. Linux writes any out
  // within about half a minute.
  const std::int64_t boot = now - Duration(std::chrono::seconds(up.tv_sec)).count() - up.tv_nsec;
  if (!follows_stop) began_ns = std::clamp(boot, began_ns, began_ns + Duration(1min).count());
  const std::int64_t lead = root.clock_ns().value_or(now) - now;
  return {began_ns + (std::abs(lead) > Duration(1s).count() ? lead : 0), now + lead};
}

/// A start's redo gives a sign of life before its gap is committed. So the file "gaps" has those of
/// all the starts since the commit at that time.
Result<std::vector<Period>> with_uncommitted(Period latest, const Inode& folder,
                                             std::int64_t commit_ns) {
  constexpr std::size_t gaps_max = 16;
  const Path path = Path(TRY(folder.real_path())) / "gaps";
  std::vector<Period> gaps;
  std::istringstream text(read_file(path).value_or(""));
  if (std::int64_t noted_ns = 0; text >> noted_ns && noted_ns == commit_ns) {
    for (Period gap; text >> gap.first >> gap.second;) gaps.push_back(gap);
  }
  if (!gaps.empty() && (latest.first <= gaps.back().second || gaps.size() >= gaps_max)) {
    gaps.back().second = latest.second;
  } else {
    gaps.push_back(latest);
  }
  std::string lines = fmt::format("{}\n", commit_ns);
  for (const auto& [began, ended] : gaps) lines += fmt::format("{} {}\n", began, ended);
  // A server must start on a full disk.
  std::ignore = replace_file(path, lines);
  return gaps;
}

/// What a gap has done to a folder. These are stored.
constexpr std::string_view maybe_moved;
constexpr std::string_view swapped_in = "!";
constexpr std::string_view not_moved = "=";

std::string mark_of(const Inode& folder, std::int64_t ended_ns, std::string_view fate) {
  return fmt::format("{}@{}{}", folder.identity(), ended_ns, fate);
}

std::string mark_of_copy(std::int64_t ended_ns) { return fmt::format("copy@{}", ended_ns); }

}  // namespace

Result<> LockGaps::start(Relocation& past, const Inode& folder, IntentLog& log) {
  const bool follows_stop = past.was_stopped_cleanly();
  TRY(database_.declare("gaps", format_version, schema, {to_version_2}));
  database_.run("DELETE FROM lock_gaps WHERE process NOT IN (SELECT process FROM locks)");
  database_.run("DELETE FROM missed_files WHERE process NOT IN (SELECT process FROM lock_gaps)");
  database_.run("DELETE FROM set_times WHERE NOT EXISTS (SELECT 1 FROM lock_gaps)");
  TRY(ways_.start(past.has_root_moved()));
  TRY(seen_.start());
  if (past.has_root_moved() && !follows_stop) judge_seen_files();
  std::vector<Edit> edits;
  if (database_.value<int>("SELECT 1 FROM locks LIMIT 1")) {
    const std::vector<Period> gaps = TRY(
        with_uncommitted(gap_since(past.last_sign_of_life_ns(), follows_stop, folder, tree_.root()),
                         folder, past.last_commit_ns()));
    past.note_alive();
    versions_.end_survey(gaps.back().second);
    edits = TRY(log.load());
    for (const auto& [began, ended] : gaps) {
      database_.run("INSERT INTO lock_gaps SELECT DISTINCT process, ?, ? FROM locks", began, ended);
      if (past.has_root_moved()) mark_for_all(mark_of_copy(ended));
      judge_ways({began, ended});
      if (!follows_stop) versions_.note_crash(began, ended, edits);
    }
  } else {
    versions_.end_survey(0);
  }
  versions_.load();
  database_.each<ProcessId, std::int64_t, std::int64_t>(
      "SELECT process, began, ended FROM lock_gaps",
      [&](ProcessId process, auto... gap) { holders_[process].gaps.push_back({gap...}); });
  database_.each<ProcessId, std::string>(
      "SELECT process, identity FROM missed_files",
      [&](ProcessId process, const std::string& file) { holders_[process].marked.insert(file); });
  for (auto& [process, holder] : holders_) {
    for (Gap& gap : holder.gaps) gap.has_copy = holder.marked.contains(mark_of_copy(gap.ended_ns));
  }
  database_.each<std::string, std::int64_t>(
      "SELECT identity, modified FROM set_times",
      [&](const std::string& file, std::int64_t modified) { set_times_[file] = modified; });
  for (const Edit& edit : edits) {
    if (edit.intent.kind() != Intent::SET_TIMES) continue;
    note_time_set(objects_.identity_of(ObjectId{edit.intent.object()}), edit.intent.mtime_ns());
  }
  return database_.status();
}

void LockGaps::judge_ways(const Gap& gap) {
  ways_.each_changed_since(gap.began_ns, [&](const Inode& end, bool is_same) {
    // Its times alone would raise no doubt.
    const Status& status = end.first_status();
    if (is_same && to_ns(status.stx_ctime) == to_ns(status.stx_mtime)) return;
    mark_for_all(end.is_folder() ? mark_of(end, gap.ended_ns, is_same ? not_moved : swapped_in)
                                 : end.identity());
  });
}

void LockGaps::judge_seen_files() {
  seen_.each_other([&](ProcessId process, const Inode& file) {
    // One that is open, or has edits to redo, has passed for the original's copy.
    if (objects_.id_of(file)) return;
    database_.run("INSERT OR IGNORE INTO missed_files VALUES (?, ?)", process, file.identity());
  });
}

void LockGaps::mark_for_all(const std::string& text) {
  database_.run("INSERT OR IGNORE INTO missed_files SELECT DISTINCT process, ? FROM locks", text);
}

void LockGaps::note_time_set(const std::string& identity, std::int64_t modified_ns) {
  const auto was_away = [&](const auto& holder) { return holder.second.was_away_at(modified_ns); };
  if (std::ranges::none_of(holders_, was_away)) return;
  set_times_[identity] = modified_ns;
  database_.defer("REPLACE INTO set_times VALUES (?, ?)", identity, modified_ns);
}

void LockGaps::note_opened(const Place& place) {
  if (place.entry && !place.entry->is_file()) return;
  const Result<std::string> path = tree_.path_of(place);
  if (!path) return;
  if (opened_[0].size() == opened_max) opened_[1] = std::exchange(opened_[0], {});
  opened_[0].insert(*path);
}

void LockGaps::note_rewritten(const Inode& file) {
  for (auto& [process, holder] : holders_) mark(process, holder, file.identity());
}

void LockGaps::note_clean_stop() {
  // What a lock guards has most often been opened under it, or lies beside it.
  std::vector<std::string> files;
  for (const auto& paths : opened_) files.insert(files.end(), paths.begin(), paths.end());
  std::vector<std::string> folders;
  for (const auto& [id] : database_.rows<ObjectId>("SELECT DISTINCT object FROM locks")) {
    for (const Path path : objects_.paths_of(id)) folders.push_back(path.parent_path());
  }
  if (folders.empty()) return;
  for (const ObjectId id : objects_.ids()) {
    std::ranges::copy(objects_.paths_of(id),
                      std::back_inserter(objects_.state_of(id).is_folder ? folders : files));
  }
  files.insert(files.end(), folders.begin(), folders.end());
  versions_.survey(files, [&](const Inode& file) {
    return std::ranges::none_of(holders_, [&](const auto& holder) {
      return has_missed(holder.second, file, file.first_status());
    });
  });
}

void LockGaps::forget_if_unlocked(ProcessId process) {
  if ((!holders_.contains(process) && !seen_.watches(process)) ||
      database_.value<int>("SELECT 1 FROM locks WHERE process = ? LIMIT 1", process)) {
    return;
  }
  seen_.forget_all(process);
  if (holders_.erase(process) == 0) return;
  database_.run("DELETE FROM lock_gaps WHERE process = ?", process);
  database_.run("DELETE FROM missed_files WHERE process = ?", process);
}

void LockGaps::note_read(ProcessId process, const Inode& file, std::int64_t offset,
                         std::int64_t count) {
  const auto holder = holders_.find(process);
  if (holder == holders_.end()) return;
  if (offset > 0 && !holder->second.has_read(file, offset)) return;
  const Status status = file.status().value_or(Status{});
  if (offset == 0 && !holder->second.was_away_at(status.stx_ctime) &&
      !has_missed(holder->second, file, status)) {
    return;
  }
  std::int64_t& end = holder->second.read[{file.device(), file.number()}];
  end = std::max(end, offset + count);
}

void LockGaps::before_change(const Inode& file, const Status& status) {
  for (auto& [process, holder] : holders_) {
    for (const Gap& gap : holder.gaps) {
      if (!file.is_folder() || !may_have_moved(holder, gap, file, status)) continue;
      mark(process, holder, mark_of(file, gap.ended_ns, maybe_moved));
    }
    if (!file.is_file() || !has_missed(holder, file, status)) continue;
    if (!holder.has_read(file, Stamp::of(status).size) && !has_own_lock(process, file)) {
      mark(process, holder, file.identity());
    } else if (holder.marked.erase(file.identity()) > 0) {
      database_.defer("DELETE FROM missed_files WHERE process = ? AND identity = ?", process,
                      file.identity());
    }
  }
}

void LockGaps::mark(ProcessId process, Holder& holder, const std::string& identity) {
  holder.marked.insert(identity);
  database_.defer("INSERT OR IGNORE INTO missed_files VALUES (?, ?)", process, identity);
}

Result<> LockGaps::may_overwrite(ProcessId process, const Inode& file, const Status& status) {
  const auto holder = holders_.find(process);
  if (holder == holders_.end() || !file.is_file() || !has_missed(holder->second, file, status) ||
      holder->second.has_read(file, Stamp::of(status).size) || has_own_lock(process, file)) {
    return {};
  }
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

bool LockGaps::Holder::has_read(const Inode& file, std::int64_t size) const {
  const auto found = read.find({file.device(), file.number()});
  return found != read.end() && found->second >= size;
}

bool LockGaps::Holder::knows(const Inode& folder, const Gap& gap, std::string_view fate) const {
  return !marked.empty() && marked.contains(mark_of(folder, gap.ended_ns, fate));
}

bool LockGaps::Holder::was_away_at(std::int64_t time_ns) const {
  return std::ranges::any_of(gaps, [&](const Gap& gap) { return gap.has(time_ns); });
}

bool LockGaps::Holder::was_away_at(const statx_timestamp& time) const {
  return std::ranges::any_of(gaps,
                             [&](const Gap& gap) { return !gap.has_copy && gap.has(to_ns(time)); });
}

bool LockGaps::has_surely_missed(const Holder& holder, const Inode& file,
                                 const Status& status) const {
  if (holder.was_away_at(status.stx_btime) || holder.is_marked(file)) return true;
  // No write leaves a time of modification that is later than that of change.
  const std::int64_t modified_ns = to_ns(status.stx_mtime);
  if (!holder.was_away_at(modified_ns) || modified_ns > to_ns(status.stx_ctime)) return false;
  const auto set = set_times_.find(file.identity());
  return set == set_times_.end() || set->second != modified_ns;
}

std::optional<bool> LockGaps::is_true_copy(const Holder& holder, const Inode& file,
                                           const Status& status) const {
  const auto gap = std::ranges::find_if(holder.gaps, [&](const Gap& one) {
    return one.has_copy && to_ns(status.stx_ctime) < one.ended_ns;
  });
  return gap == holder.gaps.end() ? std::nullopt : versions_.is_true_copy(file, gap->ended_ns);
}

// A program may give a file any time of modification, as `cp -p` does.
bool LockGaps::has_missed(const Holder& holder, const Inode& file, const Status& status) const {
  if (const std::optional<bool> is_true = is_true_copy(holder, file, status)) {
    return !*is_true || holder.is_marked(file) || may_have_arrived(holder, file, status);
  }
  return has_surely_missed(holder, file, status) ||
         (holder.was_away_at(status.stx_ctime) && !versions_.has(file, status)) ||
         may_have_arrived(holder, file, status);
}

// Of a folder on no caller's way, only its times tell. A change to its entries gives it two equal
// ones, and a rename only one.
bool LockGaps::may_have_moved(const Holder& holder, const Gap& gap, const Inode& folder,
                              const Status& status) const {
  if (holder.knows(folder, gap, not_moved)) return false;
  if (holder.knows(folder, gap, maybe_moved)) return true;
  const std::int64_t changed_ns = to_ns(status.stx_ctime);
  return !gap.has_copy && gap.has(changed_ns) && changed_ns != to_ns(status.stx_mtime) &&
         !versions_.has(folder, status);
}

bool LockGaps::may_have_arrived(const Holder& holder, const Inode& file,
                                const Status& status) const {
  const auto is_later = [&](const Gap& gap) { return to_ns(status.stx_ctime) < gap.ended_ns; };
  if (std::ranges::none_of(holder.gaps, is_later)) return false;
  bool is_in_doubt = false;
  Result<Inode> folder = tree_.root();
  for (const Path& name : Path(tree_.path_of(file).value_or("")).parent_path()) {
    folder = folder->child(name);
    if (!folder) break;
    for (const Gap& gap : holder.gaps) {
      if (!is_later(gap)) continue;
      if (holder.knows(*folder, gap, swapped_in)) return true;
      is_in_doubt |= may_have_moved(holder, gap, *folder, folder->first_status());
    }
  }
  return is_in_doubt && !versions_.has_had(file, status);
}

}  // namespace perdure::servers::storage
