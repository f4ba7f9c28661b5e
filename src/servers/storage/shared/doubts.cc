#include "servers/storage/shared/doubts.h"

#include <algorithm>

#include "base/time.h"

namespace perdure::servers::storage {
namespace {

/// A change, and what a start finds in its place.
struct Scene {
  std::int64_t number = 0;
  const Intent& intent;
  Place place;
  /// Of a LINK or a RENAME.
  std::optional<Place> source;
  bool seems_made = false;

  [[nodiscard]] bool changes(const Inode& folder) const {
    return place.folder.is(folder) ||
           (intent.kind() == Intent::RENAME && source && source->folder.is(folder));
  }
  [[nodiscard]] bool has_draft() const { return place.folder.child(intent.draft()).has_value(); }
};

std::int64_t changed_ns(const Inode& inode) { return to_ns(inode.first_status().stx_ctime); }

/// How far the clock that stamps this folder's files is ahead of the kernel's, if that shows.
std::int64_t lead_of(const Inode& folder) {
  const std::int64_t earliest = kernel_time_ns() - Duration(20ms).count();
  const std::int64_t time = folder.clock_ns().value_or(earliest);
  return time - std::clamp(time, earliest, std::max(earliest, kernel_time_ns()));
}

/// For one that seems made: whoever made it did so no later than this.
std::int64_t made_by_ns(const Scene& scene) {
  std::int64_t time = changed_ns(scene.place.folder);
  if (scene.intent.kind() == Intent::REMOVE) return time;
  if (scene.source && scene.changes(scene.source->folder)) {
    time = std::min(time, changed_ns(scene.source->folder));
  }
  return std::min(time, changed_ns(*scene.place.entry));
}

/// For one that does not: whether it would be made now, and all that it changes has been changed.
bool may_be_undone(const Scene& scene, const Traces& traces) {
  const Intent& intent = scene.intent;
  const Intent::Before& before = intent.before();
  const Inode& folder = scene.place.folder;
  if (changed_ns(folder) <= before.folder_changed_ns() ||
      Stamp::of(folder.first_status()).modified_ns == before.folder_modified_ns()) {
    return false;
  }
  if (makes_entry(intent)) {
    return !scene.place.entry && !scene.has_draft() &&
           (intent.kind() == Intent::CREATE || traces.has_entry(scene.number));
  }
  const std::optional<Place> old = intent.kind() == Intent::REMOVE ? scene.place : scene.source;
  return old && old->holds(intent.identity()) && before.has_file_changed_ns() &&
         changed_ns(*old->entry) > before.file_changed_ns();
}

/// Whether the rest of its batch accounts for its folder's new time. A power cut keeps the changes
/// to a folder up to some point, and none after that.
bool is_cut_off(const Scene& scene, const std::vector<Scene>& batch) {
  bool follows_another = false;
  for (const Scene& other : batch) {
    if (!other.seems_made || !other.changes(scene.place.folder)) continue;
    if (other.number > scene.number) return false;
    follows_another = true;
  }
  return follows_another;
}

/// The server made none of the batch's changes after `due_ns`.
bool is_doubtful(const Scene& scene, const std::vector<Scene>& batch, std::int64_t due_ns,
                 const Traces& traces) {
  const Intent& intent = scene.intent;
  const Inode& folder = scene.place.folder;
  if (traces.was_never_begun(scene.number) || traces.was_made(scene.number, folder)) return false;
  if (scene.seems_made && makes_entry(intent)) return false;
  if (traces.lacks_no_note(intent.before().traces_epoch()) && !traces.was_made(scene.number)) {
    const std::optional<std::int64_t> died_ns = traces.died_trying(scene.number);
    if (!died_ns) return scene.seems_made;
    due_ns = *died_ns;
  }
  // An earlier redo has changed the times.
  if (traces.is_judged(scene.number)) return false;
  due_ns += lead_of(folder);
  if (scene.seems_made) return made_by_ns(scene) > due_ns;
  return may_be_undone(scene, traces) && (!is_cut_off(scene, batch) || changed_ns(folder) > due_ns);
}

}  // namespace

Result<> judge_name_changes(std::span<const Edit> changes, const Tree& tree, Traces& traces) {
  std::vector<Scene> batch;
  std::int64_t due_ns = traces.due_ns();
  for (const Edit& change : changes) {
    const Intent& intent = change.intent;
    const Result<Place> place = tree.find(intent.path());
    due_ns = std::max(due_ns, intent.before().due_ns());
    if (!intent.has_before() || intent.is_in_copy() || !place ||
        place->folder.identity() != intent.folder()) {
      continue;
    }
    Scene& scene = batch.emplace_back(change.number, intent, *place);
    scene.seems_made = seems_made({change.number, intent, tree, traces}, *place);
    if (intent.kind() != Intent::LINK && intent.kind() != Intent::RENAME) continue;
    if (const Result<Place> source = tree.find(intent.source())) scene.source = *source;
  }
  for (const Scene& scene : batch) {
    if (traces.is_doubted(scene.number)) continue;
    const bool is_doubted = is_doubtful(scene, batch, due_ns, traces);
    traces.note_verdict(scene.number, is_doubted);
    if (scene.seems_made && !is_doubted) traces.note_made(scene.number, scene.place.folder);
  }
  return batch.empty() ? Result<>() : traces.sync_verdicts();
}

}  // namespace perdure::servers::storage
