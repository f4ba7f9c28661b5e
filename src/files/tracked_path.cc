#include "files/tracked_path.h"

#include "host/paths.h"

namespace perdure::files {

using host::is_within;

void PathTracker::on_rename(std::string_view from, std::string_view to) {
  if (from == to) return;
  on_remove(to);
  on_exchange(from, to);
}

void PathTracker::on_exchange(std::string_view first, std::string_view second) {
  for (TrackedPath* path : paths_) {
    if (path->removed_) continue;
    if (is_within(path->text_, first)) {
      path->text_.replace(0, first.size(), second);
    } else if (is_within(path->text_, second)) {
      path->text_.replace(0, second.size(), first);
    }
  }
}

void PathTracker::on_remove(std::string_view path) {
  for (TrackedPath* tracked : paths_) {
    if (is_within(tracked->text_, path)) tracked->removed_ = true;
  }
}

TrackedPath::TrackedPath(PathTracker& tracker, std::string text, bool removed)
    : tracker_(tracker), text_(std::move(text)), removed_(removed) {
  tracker_.paths_.insert(this);
}

TrackedPath::TrackedPath(const TrackedPath& other)
    : TrackedPath(other.tracker_, other.text_, other.removed_) {}

TrackedPath& TrackedPath::operator=(const TrackedPath& other) {
  if (this != &other) {
    text_ = other.text_;
    removed_ = other.removed_;
  }
  return *this;
}

TrackedPath::~TrackedPath() { tracker_.paths_.erase(this); }

SavedPath TrackedPath::save() const {
  SavedPath saved;
  saved.set_text(text_);
  saved.set_removed(removed_);
  return saved;
}

}  // namespace perdure::files
