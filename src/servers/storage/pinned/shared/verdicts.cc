#include "servers/storage/pinned/shared/verdicts.h"

#include <algorithm>

#include "servers/storage/files/set_ids.h"
#include "servers/storage/pinned/log/apply.h"
#include "servers/storage/pinned/shared/edit_redo.h"

namespace perdure::servers::storage {
namespace {

/// A change, and what a start finds in its place.
struct Scene {
  const Intent& intent;
  const Place& place;
  /// Of a LINK or a RENAME.
  std::optional<Place> source;
  /// What the server had made may be gone, whatever its notes on another disk say.
  bool has_lost_cache = false;
  bool is_clock_behind = false;

  /// A copy may have kept its folders' times of modification, and has kept no other that counts.
  [[nodiscard]] std::int64_t changed_ns(const Inode& inode) const {
    const Status& status = inode.first_status();
    return to_ns(intent.is_in_copy() ? status.stx_mtime : status.stx_ctime);
  }

  [[nodiscard]] bool has_draft() const {
    return !intent.draft().empty() && place.folder.child(intent.draft()).has_value();
  }

  /// Whether its place is as the change would leave it.
  [[nodiscard]] bool looks_made() const {
    const std::optional<Inode>& entry = place.entry;
    switch (intent.kind()) {
      case Intent::CREATE:
        // In a copy, its file is known only by being empty.
        return place.holds(intent.identity()) ||
               ((intent.is_in_copy() || intent.draft().empty()) && entry && entry->is_file() &&
                entry->stamp().size == 0);
      case Intent::MAKE_FOLDER:
        return entry && entry->is_folder() && !has_draft();
      case Intent::SYMLINK:
        return entry && entry->link_target() == intent.source() && !has_draft();
      case Intent::REMOVE:
        return !place.holds(intent.identity());
      default:
        return place.holds(intent.identity());
    }
  }

  /// For one that looks made: whoever made it did so no later than this.
  [[nodiscard]] std::int64_t made_by_ns() const {
    std::int64_t time = changed_ns(place.folder);
    if (intent.kind() == Intent::REMOVE) return time;
    if (intent.kind() == Intent::RENAME && source)
      time = std::min(time, changed_ns(source->folder));
    if (intent.is_in_copy()) return time;
    const statx_timestamp& birth = place.entry->first_status().stx_btime;
    if (makes_entry(intent) && birth.tv_sec != 0) time = std::min(time, to_ns(birth));
    return std::min(time, changed_ns(*place.entry));
  }

  /// For one that does not: whether another program may have undone it after that time.
  [[nodiscard]] bool may_be_undone_after(std::int64_t time_ns) const {
    if (intent.is_in_copy() || changed_ns(place.folder) <= time_ns) return false;
    // An open that is content with any file may be run again, whatever it did before.
    if (makes_entry(intent))
      return !has_draft() && (intent.kind() != Intent::CREATE || intent.flags() != 0);
    const std::optional<Place> old = intent.kind() == Intent::REMOVE ? place : source;
    if (!old || !old->holds(intent.identity())) return true;
    return intent.before().has_file_changed_ns() && changed_ns(*old->entry) > time_ns;
  }

  /// If the server made it, it had by that time. Other programs came after the next boot.
  [[nodiscard]] Verdict judge_by_time(std::int64_t time_ns) const {
    time_ns = is_clock_behind ? INT64_MIN : time_ns + clock_lead_ns(place.folder);
    if (looks_made()) return made_by_ns() <= time_ns ? Verdict::made : Verdict::unknown;
    return may_be_undone_after(time_ns) ? Verdict::unknown : Verdict::not_made;
  }

  /// For one that was very likely never tried.
  [[nodiscard]] Verdict judge_untried() const {
    return looks_made() ? Verdict::unknown : Verdict::not_made;
  }
};

/// For the one that the server died in.
Verdict judge_interrupted(const Scene& scene, const Marks& marks, const Attempts& attempts) {
  if (marks.way != Marks::Way::direct) {
    return scene.has_draft() == (marks.way == Marks::Way::to_draft) ? Verdict::made
                                                                    : Verdict::not_made;
  }
  const std::optional<bool> was_entered = attempts.was_entered();
  if (was_entered == false) return scene.judge_untried();
  if (!scene.looks_made()) return scene.judge_by_time(marks.time_ns);
  // If the unsynced file has that very mark, the server was killed, and the call ran to its end.
  const std::optional<Marks> last = attempts.likely_marks(marks.batch);
  if (!last || last->time_ns != marks.time_ns || scene.has_lost_cache)
    return scene.judge_by_time(attempts.death().latest_ns(marks.time_ns, Attempts::usual_commit));
  if (was_entered == true) return Verdict::made;
  return scene.judge_by_time(attempts.death().latest_ns(marks.time_ns, Attempts::usual_call));
}

/// For any edit but an append.
bool shows_in(const Intent& edit, const Inode& file) {
  const Status status = file.status().value_or(Status{});
  switch (edit.kind()) {
    case Intent::TRUNCATE:
      return Stamp::of(status).size == edit.offset();
    case Intent::ALLOCATE:
      return Stamp::of(status).size >= edit.offset();
    case Intent::SET_MODE:
      return (shown_mode(file, status.stx_mode) & ALLPERMS) == (edit.mode() & ALLPERMS);
    case Intent::SET_TIMES:
      return edit.mtime_ns() == INT64_MIN || to_ns(status.stx_mtime) == edit.mtime_ns();
    default:
      return file.peek(edit.offset(), edit.data().size()) == edit.data();
  }
}

/// The same. An edit that was undone leaves the file just as one that was never made does.
bool may_be_undone(const Edit& edit, Edits edits, const Inode& file, const Attempts& attempts) {
  const Intent& intent = edit.intent;
  const bool was_never_made = is_write(intent) && is_under_lock(intent)
                                  ? attempts.was_never_written(edit, file)
                                  : attempts.was_never_tried(edit.number, intent, file);
  // In the cache that it was made in, its landing is proof.
  const auto landing = attempts.landing_of(edit.number, file);
  if (was_never_made || (landing && landing->cache_epoch == file.cache_epoch())) return false;
  return !shows_in(intent, file) && attempts.is_changed_since(edits, file);
}

}  // namespace

Verdict judge_name_change(std::span<const Edit> batch, std::size_t index, const Place& place,
                          const Tree& tree, const Attempts& attempts) {
  const Intent& intent = batch[index].intent;
  Scene scene{intent, place};
  if (intent.kind() == Intent::LINK || intent.kind() == Intent::RENAME) {
    if (const Result<Place> source = tree.find(intent.source())) scene.source = *source;
  }
  scene.has_lost_cache = !intent.is_in_copy() && attempts.has_lost_cache(intent, place.folder);
  scene.is_clock_behind = attempts.is_clock_behind();
  // Release 0.1.0 recorded no evidence, and 0.2.0 none that a copy keeps.
  const bool takes_any_file = intent.kind() == Intent::CREATE && intent.flags() == 0;
  if (!intent.has_before() ||
      (intent.is_in_copy() && (takes_any_file || !intent.is_unanswered()))) {
    return scene.looks_made() ? Verdict::made : Verdict::not_made;
  }
  // No other program has that file, or that name.
  if ((intent.kind() == Intent::CREATE && place.entry &&
       (place.holds(intent.identity()) || attempts.is_stand_in(index, *place.entry))) ||
      (intent.kind() == Intent::REMOVE && scene.has_draft())) {
    return Verdict::made;
  }

  const std::int64_t first = batch.front().number;
  const std::optional<Marks> exact =
      intent.is_unanswered() ? attempts.exact_marks(intent, place.folder) : std::nullopt;
  const std::optional<Marks> marks = exact ? exact : attempts.likely_marks(first);
  const auto after_commit = [&](std::int64_t begun_ns) {
    return scene.judge_by_time(attempts.death().latest_ns(begun_ns, Attempts::usual_commit));
  };
  if (!marks) return after_commit(intent.before().due_ns() - Attempts::usual_commit.count());
  if (marks->batch == first && (marks->made >> index & 1) != 0) {
    if (exact || (scene.looks_made() && !scene.has_lost_cache)) return Verdict::made;
    // Others of its batch may have followed those marks.
    const bool is_last = marks->made >> (batch.size() - 1) != 0;
    return scene.looks_made() && !is_last ? after_commit(marks->time_ns)
                                          : scene.judge_by_time(marks->time_ns);
  }
  if (marks->batch != first || marks->trying != index + 1) {
    return exact ? Verdict::never_made : scene.judge_untried();
  }
  const Verdict verdict = judge_interrupted(scene, *marks, attempts);
  if (exact && verdict == Verdict::not_made && marks->way != Marks::Way::direct)
    return Verdict::never_made;
  if (exact || verdict == Verdict::unknown) return verdict;
  // A power cut may have taken the draft, or the marks that followed.
  if (scene.has_lost_cache && scene.looks_made()) return after_commit(marks->time_ns);
  return (verdict == Verdict::made) == scene.looks_made() ? verdict
                                                          : scene.judge_by_time(marks->time_ns);
}

Attempts::Finding judge_edit(const Edit& edit, Edits edits, const Inode& file,
                             const Attempts& attempts) {
  Attempts::Finding finding = attempts.finding_on(edit.number);
  const Intent& append = edit.intent;
  if (append.kind() != Intent::APPEND) {
    if (may_be_undone(edit, edits, file, attempts)) finding.is_in_doubt = 1;
    return finding;
  }
  if (attempts.has_landed(edit, file)) return finding;
  const std::int64_t size = file.stamp().size;
  finding.floor = attempts.was_never_written(edit, file) ? size : std::min(size, finding.floor);
  const std::int64_t from = std::max(finding.floor, append.offset());
  if (from >= size || !attempts.is_written_since(edits, file)) return finding;

  const std::string& bytes = append.data();
  const Result<std::string> present =
      file.peek(from, std::min<std::size_t>(size - from, search_bytes_max + bytes.size()));
  if (!present || present->contains(bytes) || is_part_of(*present, bytes)) finding.is_in_doubt = 1;
  return finding;
}

}  // namespace perdure::servers::storage
