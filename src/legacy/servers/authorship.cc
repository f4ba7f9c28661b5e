#include "legacy/servers/authorship.h"

#include <algorithm>
#include <ranges>

namespace perdure::servers::storage {
namespace {

/// Longer than a batch takes, or than an edit usually stays in the log.
constexpr std::int64_t moment_ns = Duration(10s).count();

/// The times of change that the file was seen to have.
std::vector<std::int64_t> known_times(Edits edits) {
  std::vector<std::int64_t> times;
  for (const Edit& edit : edits) {
    if (edit.intent.has_found()) times.push_back(edit.intent.found().changed_ns());
    if (edit.left) times.push_back(edit.left->changed_ns);
  }
  return times;
}

/// Whether the edit, or one whose time it shares, gave the file this time of modification.
bool gives_time(const Edit& edit, std::int64_t modified_ns) {
  return (edit.left && edit.left->modified_ns == modified_ns) ||
         (edit.intent.kind() == Intent::SET_TIMES && edit.intent.mtime_ns() == modified_ns);
}

/// Whether the file looks as it did just before one of the writes, but for its time of change.
bool looks_as_before(Edits edits, const Status& status) {
  const std::int64_t modified = to_ns(status.stx_mtime);
  for (const Edit& edit : std::views::reverse(edits)) {
    if (gives_time(edit, modified)) return false;
    const Intent::Found& found = edit.intent.found();
    if (!changes_bytes(edit.intent) || found.modified_ns() != modified) continue;
    return found.size() > 0 && found.size() == Stamp::of(status).size &&
           found.mode() == status.stx_mode && found.owner() == status.stx_uid &&
           found.group() == status.stx_gid && found.links() == status.stx_nlink;
  }
  return false;
}

/// Whether the file's time is too late for this edit of a lock's holder. A lock must not outlast
/// another program's write, so a doubt costs it. On one disk, a power cut that spares the time of
/// the server's write spares that of the mark which followed it, or leaves `interrupted_ns`.
bool follows_holder(const Intent& last, const Status& status, const Progress::Found& progress,
                    std::int64_t put_off_ns) {
  if (!is_under_lock(last)) return false;
  const std::int64_t modified = to_ns(status.stx_mtime);
  const std::int64_t due = std::max(last.caller().locked_at_ns() + commit_ns, put_off_ns);
  // A kill can come before that mark, and emptying a large file takes long.
  const bool is_emptied =
      last.kind() == Intent::TRUNCATE && last.offset() == 0 && status.stx_size == 0;
  return modified > due || (!is_emptied && is_on_own_disk(status, progress) &&
                            modified > to_ns(progress.status.stx_mtime));
}

/// Whether the file has the size of a cut that its disk's journal may not have seen end.
bool is_as_a_cut_leaves_it(Edits edits, const Status& status, const Progress::Found& progress) {
  if (to_ns(status.stx_ctime) != to_ns(status.stx_mtime)) return false;
  // The journal went on past the cut if it has a later time for the mark. Other calls set that
  // during a long cut, but no edit follows one until it is synced. Nor does any follow a cut on
  // another disk than the mark's.
  std::int64_t done_ns = INT64_MAX;
  for (const Edit& edit : std::views::reverse(edits)) {
    if (edit.left && &edit != &edits.back()) done_ns = edit.left->changed_ns;
    const bool has_ended = is_on_own_disk(status, progress)
                               ? to_ns(progress.status.stx_mtime) > done_ns
                               : &edit != &edits.back();
    if (cuts(edit.intent) && edit.intent.offset() == Stamp::of(status).size && !has_ended)
      return true;
  }
  return false;
}

}  // namespace

bool is_on_own_disk(const Status& status, const Progress::Found& progress) {
  return progress.status.stx_dev_major == status.stx_dev_major &&
         progress.status.stx_dev_minor == status.stx_dev_minor;
}

Author last_author(Edits edits, const Status& status, const Progress::Found& progress,
                   const Circumstances& circumstances) {
  const std::int64_t modified = to_ns(status.stx_mtime);
  const std::int64_t changed = to_ns(status.stx_ctime);
  const std::vector<std::int64_t> times = known_times(edits);
  if (circumstances.is_copy || times.empty()) return Author::unknown;
  const bool is_redone = edits.front().number <= progress.redoing;
  const bool knows_last = edits.back().left && !is_redone;
  if (!edits.front().intent.has_found()) {
    return knows_last && modified > times.back() ? Author::other : Author::unknown;
  }

  // A batch's earlier writes, and the reserving of room, give times that are never looked at.
  const auto is_known = [&](std::int64_t time) {
    return std::ranges::any_of(times, [&](std::int64_t known) {
      return time == known || (time >= times.front() && time < known && time > known - moment_ns);
    });
  };
  const bool has_known_time =
      is_known(modified) || std::ranges::any_of(edits, [&](const Edit& edit) {
        return edit.intent.found().modified_ns() == modified || gives_time(edit, modified);
      });
  const bool may_be_cut = !circumstances.keeps_cache;
  // A power cut can also take changes from before the edits.
  if (may_be_cut && changed <= times.front() && !has_known_time) return Author::unknown;

  if (changed > times.front() && !is_known(changed) && changed != modified &&
      (has_known_time ? looks_as_before(edits, status) && !circumstances.is_renamed
                      : modified < edits.front().intent.found().modified_ns())) {
    // A power cut and then a `chown -R` that changes nothing look the same, but for reaching this.
    const bool is_swept = to_ns(progress.status.stx_ctime) != to_ns(progress.status.stx_mtime);
    return (may_be_cut && is_swept) || is_redone ? Author::unknown : Author::restorer;
  }
  if (has_known_time) return Author::server;
  const Author other = may_be_cut && is_as_a_cut_leaves_it(edits, status, progress)
                           ? Author::interrupted
                           : Author::other;
  if (may_be_cut && !is_redone &&
      follows_holder(edits.back().intent, status, progress, circumstances.due_ns)) {
    const std::optional<std::int64_t> cut_ns = circumstances.interrupted_ns;
    return cut_ns && modified <= *cut_ns + commit_ns ? Author::interrupted : other;
  }

  // A power cut can keep the time that reserving room gave the file, for a write that never
  // committed.
  const bool may_have_reserved = may_be_cut && circumstances.is_held &&
                                 !seems_flushed(edits, status, progress) &&
                                 modified > times.back() && modified - moment_ns < times.back();
  return knows_last && !may_have_reserved ? other : Author::unknown;
}

bool seems_flushed(Edits edits, const Status& status, const Progress::Found& progress) {
  return edits.back().number <= progress.applied && edits.back().intent.cache_epoch() != 0 &&
         edits.front().number > progress.redoing && is_on_own_disk(status, progress);
}

}  // namespace perdure::servers::storage
