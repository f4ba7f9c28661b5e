#include "servers/storage/log/recovery.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "servers/storage/operations/rules.h"

namespace perdure::servers::storage {
namespace {

/// A search may list a whole folder, so it is not made at every chore.
constexpr unsigned chores_per_search = 5;

}  // namespace

Result<Recovery::Rewritten> Recovery::redo(Known known, Editor& editor, NameChanges& names) {
  known_ = std::move(known);
  TRY(progress_.start(log_.newest()));
  std::vector<Edit> log = TRY(log_.load());
  Rewritten rewritten;
  if (log.empty()) return rewritten;
  add_times(log);

  Files files;
  std::vector<Edit> name_changes;
  for (Edit& edit : log) {
    if (known_.may_be_old && !is_edit(edit.intent)) {
      // As far as this log knows, nobody has been told of it.
      log_.drop(edit.number);
      continue;
    }
    (is_edit(edit.intent) ? files[ObjectId{edit.intent.object()}] : name_changes)
        .push_back(std::move(edit));
  }
  TRY(names.judge(name_changes));
  read_ahead(files);
  redone_ = log_.newest();
  if (!files.empty()) TRY(progress_.begin_redo(redone_));
  TRY(redo_edits(files, rewritten, editor));
  if (!name_changes.empty()) {
    // A change may need a mode that an edit set, and an edit may need the name that it gives.
    TRY(names.redo(name_changes));
    follows_names_ = true;
    TRY(redo_edits(files, rewritten, editor));
    follows_names_ = false;
  }
  for (const auto& [id, edits] : files) {
    if (names.has_failed_to_displace(id) || are_needed(id, edits)) {
      strand(id, edits);
    } else {
      writeback_.drop(id, edits.back().number);
    }
  }
  writeback_.note_applied(redone_);
  return rewritten;
}

void Recovery::after_commit() {
  if (redone_ != 0) progress_.note_applied(std::exchange(redone_, 0), {});
}

/// Those of the last batch are only in `applied`.
void Recovery::add_times(std::vector<Edit>& log) const {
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
void Recovery::read_ahead(const Files& files) {
  for (const auto& [id, edits] : files) {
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

Result<Reapplier::Report> Recovery::redo_file(ObjectId id, const Inode& inode, Edits edits) {
  const std::vector<std::string> paths = objects_.paths_of(id);
  const Circumstances circumstances{
      .is_held = objects_.is_held(id),
      .is_locked = known_.locked.contains(id),
      .is_copy = edits.back().intent.is_in_copy(),
      .is_renamed =
          follows_names_ || std::ranges::count(paths, tree_.path_of(inode).value_or("")) == 0,
      .keeps_cache = edits.back().intent.cache_epoch() == inode.cache_epoch(),
      .may_be_old = known_.may_be_old,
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

Result<> Recovery::redo_edits(Files& files, Rewritten& rewritten, Editor& editor) {
  for (auto next = files.begin(); next != files.end();) {
    const auto& [id, edits] = *next;
    const auto redo_one = [&]() -> Result<> {
      const Inode inode = TRY(objects_.open(id));
      const auto report = TRY(redo_file(id, inode, edits));
      inode.close_writer();
      for (const auto& [edit, offset] : report.moved) {
        editor.note_landing(edit->number, edit->intent, offset);
      }
      for (const Edit* edit : report.doubtful) editor.note_doubt(edit->number, edit->intent);
      rewritten[id] = report.is_rewritten;
      writeback_.mark_dirty(id, inode, 0);
      TRY(writeback_.note_left(id, edits.back().number));
      if (report.finished != 0) writeback_.drop(id, report.finished);
      // This may start a round, which bounds the descriptors.
      writeback_.note_applied(0);
      return {};
    };
    const Result<> redone = redo_one();
    if (!redone && is_fault(redone.error())) {
      return cannot_change(edits.front().intent, redone.error());
    }
    next = redone ? files.erase(next) : std::next(next);
  }
  return {};
}

bool Recovery::are_needed(ObjectId id, Edits edits) {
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

void Recovery::strand(ObjectId id, Edits edits) {
  stranded_[id] = {edits.size(), edits.back().number};
  const bool was_redone = edits.front().number <= progress_.found().redoing;
  for (Edit edit : edits) {
    // No later start may think that it is cached or synced.
    edit.intent.clear_cache_epoch();
    if (was_redone) edit.left.reset();
    log_.exempt(edit);
  }
  spdlog::error(
      "{} is missing or cannot be written, so its last {} edits wait. Mount its file system, or "
      "put it back. If it is gone for good, `perdure server rebind` gives them up",
      name_of(id), edits.size());
}

Result<> Recovery::rescue(const Inode& inode) {
  const auto found = stranded_.find(objects_.id_of(inode).value_or(ObjectId{}));
  if (found == stranded_.end()) return {};
  const auto [id, stranded] = *found;
  const std::vector<Edit> edits = TRY(log_.load(id));
  TRY(progress_.begin_redo(stranded.last));
  if (const auto made = redo_file(id, inode, edits); !made) {
    return fail(EIO, "{} lacks earlier edits, which cannot be made: {}", name_of(id),
                std::generic_category().message(made.error().code));
  }
  TRY(inode.sync());
  spdlog::info("{} is back, and its last {} edits no longer wait", name_of(id), stranded.count);
  stranded_.erase(found);
  // So this batch commits, even if it has only reads.
  log_.drop(id, stranded.last);
  writeback_.drop(id, stranded.last);
  return {};
}

void Recovery::look_again() {
  if (++chores_ % chores_per_search != 0) return;
  for (auto next = stranded_.begin(); next != stranded_.end();) {
    if (const auto inode = objects_.open((next++)->first)) std::ignore = rescue(*inode);
  }
}

void Recovery::abandon() {
  for (const auto& [id, stranded] : std::exchange(stranded_, {})) {
    spdlog::error("gave up the last {} edits of {}", stranded.count, name_of(id));
    writeback_.drop(id, stranded.last);
  }
}

std::string Recovery::name_of(ObjectId id) {
  const std::vector<std::string> paths = objects_.paths_of(id);
  return paths.empty() ? fmt::format("object {}", id.value()) : "/" + paths.front();
}

}  // namespace perdure::servers::storage
