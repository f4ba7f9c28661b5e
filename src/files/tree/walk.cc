#include "files/tree/walk.h"

#include <sys/stat.h>

#include <algorithm>
#include <climits>

#include "files/tree/named_file.h"
#include "files/tree/status.h"
#include "host/paths.h"

namespace perdure::files {
namespace {

/// Where the first "/.." that is a whole name begins.
std::size_t find_dots(std::string_view path) {
  const std::size_t inner = path.find("/../");
  if (inner != std::string_view::npos) return inner;
  return path.ends_with("/..") ? path.size() - 3 : std::string_view::npos;
}

std::size_t size_of_parent(std::string_view path) { return path.empty() ? 0 : path.rfind('/'); }

}  // namespace

Walk::Walk(const MountTable& mounts, const Caller& caller, std::string_view purpose, PathAt path)
    : mounts_(mounts),
      caller_(caller),
      key_("walk", purpose, path.text, path.folder, path.follow),
      given_(path) {
  const std::string* note = caller_.memo.note(key_);
  SavedWalk saved;
  started_ = note != nullptr && saved.ParseFromString(*note);
  path_ = saved.path();
  settled_ = saved.settled();
  anchor_ = saved.anchor();
  links_ = static_cast<int>(saved.links());
}

Walk::~Walk() {
  if (!started_) return;
  SavedWalk saved;
  saved.set_path(std::move(path_));
  saved.set_settled(settled_);
  saved.set_anchor(anchor_);
  saved.set_links(links_);
  caller_.memo.set_note(key_, saved.SerializeAsString());
}

bool Walk::wants_folder() const {
  return given_.text.ends_with('/') || last_name() == "." || last_name() == "..";
}

std::string_view Walk::last_name() const {
  const std::string_view text = given_.text.substr(0, given_.text.find_last_not_of('/') + 1);
  return text.substr(text.rfind('/') + 1);
}

Result<> Walk::start() {
  if (given_.text.empty()) return fail(ENOENT);
  if (!given_.text.starts_with('/')) {
    const TrackedPath* base = &caller_.context.working_folder;
    if (given_.folder != AT_FDCWD) {
      const auto* folder = dynamic_cast<NamedFile*>(TRY(caller_.file(given_.folder)).get());
      if (folder == nullptr || !folder->is_folder()) return fail(ENOTDIR);
      base = &folder->path();
    }
    if (base->removed()) return fail(ENOENT);
    append(base->text());
    settled_ = path_.size();
    anchor_ = given_.folder != AT_FDCWD ? path_.size() : 0;
  }
  append(given_.text);
  started_ = true;
  return {};
}

void Walk::append(std::string_view text) {
  for (const std::string_view name : host::split(text, '/')) {
    if (name != ".") path_.append("/").append(name);
  }
}

void Walk::unsettle(std::size_t size) {
  settled_ = std::min(settled_, size);
  if (anchor_ > size) anchor_ = 0;
}

Result<> Walk::replace_link(std::size_t size, std::string_view target) {
  if (++links_ > host::links_max) return fail(ELOOP);
  if (target.empty()) return fail(ENOENT);
  const std::string rest = path_.substr(std::min(size, path_.size()));
  // The file system found no link above this one.
  const std::size_t parent = size_of_parent(std::string_view(path_).substr(0, size));
  settled_ = target.starts_with('/') ? 0 : parent;
  unsettle(settled_);
  path_.resize(settled_);
  append(target);
  path_.append(rest);
  return {};
}

Result<Place> Walk::place_of(std::size_t size, bool follow) {
  if (path_.size() >= PATH_MAX) return fail(ENAMETOOLONG);
  std::string path = size == 0 ? "/" : path_.substr(0, size);
  FileSystem& system = mounts_.system_at(path);
  Place place{caller_, *this, system, std::move(path), follow};
  if (anchor_ > 0 && anchor_ <= size) {
    place.anchor = TRY(caller_.file(given_.folder));
    place.anchor_size = anchor_;
  }
  return place;
}

Result<> Walk::settle(std::size_t size) {
  Place place = TRY(place_of(size, true));
  const Result<Status> status = stat(place);
  if (!status && status.error().code == redirected_code) return {};
  if (!S_ISDIR(TRY(status).mode)) return fail(ENOTDIR);

  if (place.path == "/") place.path.clear();
  if (path_.compare(0, size, place.path) != 0) anchor_ = 0;
  path_.replace(0, size, place.path);
  settled_ = place.path.size();
  return {};
}

Result<Place> Walk::locate() {
  if (!started_) TRY(start());
  for (std::size_t dots = 0; (dots = find_dots(path_)) != std::string::npos;) {
    if (dots > settled_) {
      TRY(settle(dots));
      continue;
    }
    const std::size_t parent = size_of_parent(std::string_view(path_).substr(0, dots));
    path_.erase(parent, dots + 3 - parent);
    unsettle(parent);
  }
  return place_of(path_.size(), given_.follow);
}

Result<> Walk::settle_parent() {
  for (;;) {
    TRY(locate());
    if (size_of_parent(path_) <= settled_) return {};
    TRY(settle(size_of_parent(path_)));
  }
}

bool Walk::stands_in(const Place& place, const Error& error) const {
  const bool absent = error.code == ENOENT || error.code == EACCES || error.code == ENOTDIR;
  return absent && mounts_.is_above_a_point(place.path);
}

Result<Status> Walk::stat(Place& place) const {
  Result<Status> status = place.system.stat(place);
  if (status || !stands_in(place, status.error())) return status;
  return made_up_status(made_up_device, place.path, S_IFDIR | 0555);
}

}  // namespace perdure::files
