#include "servers/storage/shared/verdicts.h"

#include <algorithm>

#include "base/time.h"
#include "servers/storage/log/apply.h"

namespace perdure::servers::storage {
namespace {

/// From a mark to the end of the system call that it announces, for a server with no witness.
constexpr std::int64_t call_ns_max = Duration(20ms).count();
/// From a call to that end: longer than a commit usually takes, and shorter than a reboot.
constexpr std::int64_t commit_ns_max = Duration(2s).count();

std::int64_t changed_ns(const Inode& inode) { return to_ns(inode.first_status().stx_ctime); }

/// How far the clock that stamps this folder's files is ahead of the kernel's, if that shows.
std::int64_t lead_of(const Inode& folder) {
  const std::int64_t earliest = kernel_time_ns() - call_ns_max;
  const std::int64_t time = folder.clock_ns().value_or(earliest);
  return time - std::clamp(time, earliest, std::max(earliest, kernel_time_ns()));
}

/// A change, and what a start finds in its place.
struct Scene {
  const Intent& intent;
  const Place& place;
  /// Of a LINK or a RENAME.
  std::optional<Place> source;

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
    const statx_timestamp& birth = place.entry->first_status().stx_btime;
    if (makes_entry(intent) && birth.tv_sec != 0) time = std::min(time, to_ns(birth));
    return std::min(time, changed_ns(*place.entry));
  }

  /// For one that does not: whether another program may have undone it after that time.
  [[nodiscard]] bool may_be_undone_after(std::int64_t time_ns) const {
    if (changed_ns(place.folder) <= time_ns) return false;
    // An open that is content with any file may be run again, whatever it did before.
    if (makes_entry(intent))
      return !has_draft() && (intent.kind() != Intent::CREATE || intent.flags() != 0);
    const std::optional<Place> old = intent.kind() == Intent::REMOVE ? place : source;
    if (!old || !old->holds(intent.identity())) return true;
    return intent.before().has_file_changed_ns() && changed_ns(*old->entry) > time_ns;
  }

  /// If the server made it, it had by that time. Other programs came after the next boot.
  [[nodiscard]] Verdict judge_by_time(std::int64_t time_ns) const {
    time_ns += lead_of(place.folder);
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
  if (!last || last->time_ns != marks.time_ns)
    return scene.judge_by_time(marks.time_ns + commit_ns_max);
  return was_entered == true ? Verdict::made : scene.judge_by_time(marks.time_ns + call_ns_max);
}

}  // namespace

std::int64_t next_due_ns() { return kernel_time_ns() + commit_ns_max; }

Verdict judge_name_change(std::span<const Edit> batch, std::size_t index, const Place& place,
                          const Tree& tree, const Attempts& attempts) {
  const Intent& intent = batch[index].intent;
  Scene scene{intent, place};
  if (intent.kind() == Intent::LINK || intent.kind() == Intent::RENAME) {
    if (const Result<Place> source = tree.find(intent.source())) scene.source = *source;
  }
  // A copy has kept no identities and no times of change, and release 0.1.0 recorded none.
  if (intent.is_in_copy() || !intent.has_before()) {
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
  if (!marks) return scene.judge_by_time(intent.before().due_ns());
  if (marks->batch == first && (marks->made >> index & 1) != 0) {
    return exact || scene.looks_made() ? Verdict::made : scene.judge_by_time(marks->time_ns);
  }
  if (marks->batch != first || marks->trying != index + 1) {
    return exact ? Verdict::never_made : scene.judge_untried();
  }
  const Verdict verdict = judge_interrupted(scene, *marks, attempts);
  if (exact && verdict == Verdict::not_made && marks->way != Marks::Way::direct)
    return Verdict::never_made;
  if (exact || verdict == Verdict::unknown) return verdict;
  // A power cut may have taken the draft, or the marks that followed.
  return (verdict == Verdict::made) == scene.looks_made() ? verdict
                                                          : scene.judge_by_time(marks->time_ns);
}

}  // namespace perdure::servers::storage
