#include "legacy/servers/old_log.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "servers/storage/operations/rules.h"

namespace perdure::servers::storage {
namespace {

/// A search may list a whole folder, so it is not made at every chore.
constexpr unsigned chores_per_search = 5;
/// Each keeps descriptors open until it is synced.
constexpr std::size_t unsynced_max = 64;

/// Whether it would destroy what another program has made while no server held its caller's lock.
bool is_overtaken(const Intent& intent, const Place& place) {
  const bool destroys = intent.kind() == Intent::REMOVE || intent.kind() == Intent::RENAME;
  if (!destroys || !is_under_lock(intent) || !place.entry ||
      (intent.kind() == Intent::RENAME && place.holds(intent.identity())))
    return false;
  const Intent::Victim& victim = intent.victim();
  // A power cut may have taken its size and time.
  return !place.holds(victim.identity()) ||
         (place.entry->is_file() && place.entry->cache_epoch() == victim.cache_epoch() &&
          place.entry->stamp() != Stamp{victim.size(), victim.modified_ns()});
}

}  // namespace

Result<> OldLog::start() {
  TRY(traces_.start(log_.newest(), objects_));
  return progress_.start(log_.newest());
}

bool OldLog::was_never_tried(const Edit& edit) const {
  return (!is_edit(edit.intent) || is_under_lock(edit.intent)) &&
         traces_.was_never_begun(edit.number);
}

std::optional<Verdict> OldLog::judge(const Edit& change, const Place& place) const {
  if (change.number <= progress_.found().named) return Verdict::made;
  if (change.intent.is_in_copy()) return std::nullopt;
  if (traces_.was_made(change.number, place.folder) ||
      (place.entry && traces_.has_entry(change.number, place.entry->identity()))) {
    return Verdict::made;
  }
  if (traces_.is_doubted(change.number) || is_overtaken(change.intent, place))
    return Verdict::unknown;
  if (traces_.was_never_begun(change.number)) return Verdict::never_made;
  return std::nullopt;
}

Result<OldLog::Rewritten> OldLog::redo(kit::Context& context, std::vector<Edit> edits,
                                       std::set<ObjectId> locked, bool may_be_old,
                                       const std::function<Result<>()>& redo_names) {
  Rewritten rewritten;
  if (edits.empty()) {
    TRY(redo_names());
    return rewritten;
  }
  locked_ = std::move(locked);
  may_be_old_ = may_be_old;
  add_times(edits);
  for (Edit& edit : edits) files_[ObjectId{edit.intent.object()}].push_back(std::move(edit));
  read_ahead();
  redone_ = log_.newest();
  TRY(progress_.begin_redo(redone_));
  TRY(redo_edits(context, rewritten));
  // A change may need a mode that an edit set, and an edit may need the name that it gives.
  TRY(redo_names());
  follows_names_ = true;
  TRY(redo_edits(context, rewritten));
  follows_names_ = false;
  return rewritten;
}

void OldLog::finish(ObjectId id) {
  for (const Edit& edit : files_.at(id)) log_.drop(finished_.emplace_back(edit.number));
  files_.erase(id);
  objects_.note_stamp(id);
  unused_.push_back(id);
}

// The call that found the file may have failed, which undoes its changes.
void OldLog::before_commit() {
  for (const std::int64_t number : finished_) log_.drop(number);
  for (const ObjectId id : std::exchange(unused_, {})) objects_.forget_if_unused(id);
}

void OldLog::after_commit() {
  finished_.clear();
  if (redone_ != 0) progress_.end_redo(std::exchange(redone_, 0));
}

/// Those of the last batch are only in `applied`.
void OldLog::add_times(std::vector<Edit>& log) const {
  const Progress::Found& found = progress_.found();
  for (const TimesLeft& times : found.times) {
    const auto edit = std::ranges::lower_bound(log, times.number, {}, &Edit::number);
    if (edit != log.end() && edit->number == times.number && !edit->left) edit->left = times;
  }
  // Release 0.1.0 recorded none, but it wrote that file after each batch.
  const std::int64_t written_ns = to_ns(found.status.stx_mtime);
  for (Edit& edit : log) {
    if (found.is_old && edit.number <= found.applied) {
      edit.left = {edit.number, written_ns, written_ns};
    }
  }
}

// A write is redone on top of a page that must be read first, and after a power cut none is cached.
// Read one after another, on a disk that a node is restoring from, they would hold up the start.
void OldLog::read_ahead() {
  for (const auto& [id, edits] : files_) {
    const auto inode = objects_.open(id);
    // A reader that needs rights to be lent would change the file's times.
    if (!inode || !may_access(*inode, R_OK)) continue;
    for (const Edit& edit : edits) {
      if (!is_write(edit.intent)) continue;
      ::posix_fadvise(inode->reader().value_or(-1), edit.intent.offset(),
                      std::ssize(edit.intent.data()), POSIX_FADV_WILLNEED);
    }
  }
}

Result<Reapplier::Report> OldLog::redo_file(ObjectId id, const Inode& inode, Edits edits) {
  const std::vector<std::string> paths = objects_.paths_of(id);
  const Circumstances circumstances{
      .is_held = objects_.is_held(id),
      .is_locked = locked_.contains(id),
      .is_copy = edits.back().intent.is_in_copy(),
      .is_renamed =
          follows_names_ || std::ranges::count(paths, tree_.path_of(inode).value_or("")) == 0,
      .keeps_cache = edits.back().intent.cache_epoch() == inode.cache_epoch(),
      .may_be_old = may_be_old_,
      .due_ns = traces_.due_ns(),
      .interrupted_ns = traces_.interrupted_ns()};
  const Status status = TRY(inode.status());
  // It is synced through this descriptor, which hears only of the failures that come later.
  std::ignore = inode.reader();
  auto report =
      Reapplier(inode, status, progress_.found(), traces_, circumstances, superseded_).redo(edits);
  if (report && report->restored_ns) on_time_set_(inode, *report->restored_ns);
  return report;
}

Result<> OldLog::redo_edits(kit::Context& context, Rewritten& rewritten) {
  std::vector<Inode> unsynced;
  for (auto next = files_.begin(); next != files_.end();) {
    const auto& [id, edits] = *next++;
    const Result<Inode> inode = objects_.open(id);
    const auto report = inode ? redo_file(id, *inode, edits) : std::unexpected(inode.error());
    if (!report && is_fault(report.error()))
      return cannot_change(edits.front().intent, report.error());
    if (!report) continue;
    inode->close_writer();
    for (const auto& [edit, offset] : report->moved) {
      correct(context, edit->intent, kit::success({offset}));
    }
    for (const Edit* edit : report->doubtful) {
      correct(context, edit->intent, unknown_effect());
      if (edit->intent.caller().opens())
        objects_.release(holder_of(edit->intent.caller()).process, id);
    }
    rewritten[id] = report->is_rewritten;
    finish(id);
    unsynced.push_back(*inode);
    if (unsynced.size() == unsynced_max) TRY(sync_each(open_for_sync(std::exchange(unsynced, {}))));
  }
  return sync_each(open_for_sync(unsynced));
}

bool OldLog::are_needed(ObjectId id, Edits edits) {
  if (!objects_.has_any_path(id)) return false;  // A call removed it.
  const std::vector<std::string> paths = objects_.paths_of(id);
  const Progress::Found& found = progress_.found();
  const std::uint64_t epoch = edits.front().intent.cache_epoch();
  if (epoch == 0 || edits.back().number > found.applied) return true;
  if (edits.back().number <= found.synced) return false;
  if (paths.empty()) return true;
  // On the very mount that took the edits, another program has removed or moved the file since.
  const Inode folder = tree_.nearest_folder(paths.front());
  return folder.cache_epoch() != epoch || ::syncfs(folder.reader().value_or(-1)) != 0;
}

void OldLog::strand_the_rest() {
  for (auto next = files_.begin(); next != files_.end();) {
    auto& [id, edits] = *next++;
    if (!are_needed(id, edits)) {
      finish(id);
      continue;
    }
    const bool was_redone = edits.front().number <= progress_.found().redoing;
    for (Edit& edit : edits) {
      // No later start may think that it is cached or synced.
      edit.intent.clear_cache_epoch();
      if (was_redone) edit.left.reset();
      log_.save(edit);
    }
    spdlog::error(
        "{} is missing or cannot be written, so its last {} edits wait. Mount its file system, or "
        "put it back. If it is gone for good, `perdure server rebind` gives them up",
        name_of(id), edits.size());
  }
}

Result<> OldLog::rescue(const Inode& inode) {
  const auto found = files_.find(objects_.id_of(inode).value_or(ObjectId{}));
  if (found == files_.end()) return {};
  const auto& [id, edits] = *found;
  TRY(progress_.begin_redo(edits.back().number));
  if (const auto made = redo_file(id, inode, edits); !made) {
    return fail(EIO, "{} lacks earlier edits, which cannot be made: {}", name_of(id),
                std::generic_category().message(made.error().code));
  }
  TRY(inode.sync());
  spdlog::info("{} is back, and its last {} edits no longer wait", name_of(id), edits.size());
  finish(id);
  return {};
}

void OldLog::look_again() {
  if (++chores_ % chores_per_search != 0) return;
  for (auto next = files_.begin(); next != files_.end();) {
    if (const auto inode = objects_.open((next++)->first)) std::ignore = rescue(*inode);
  }
}

void OldLog::abandon() {
  while (!files_.empty()) {
    const auto& [id, edits] = *files_.begin();
    spdlog::error("gave up the last {} edits of {}", edits.size(), name_of(id));
    finish(id);
  }
}

std::string OldLog::name_of(ObjectId id) {
  const std::vector<std::string> paths = objects_.paths_of(id);
  return paths.empty() ? fmt::format("object {}", id.value()) : "/" + paths.front();
}

}  // namespace perdure::servers::storage
