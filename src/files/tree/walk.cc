#include "files/tree/walk.h"

#include <sys/stat.h>

#include <algorithm>
#include <climits>

#include "base/deep_paths.h"
#include "files/tree/named_file.h"
#include "files/tree/status.h"
#include "host/paths.h"
#include "outside/quirks.h"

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

Walk::Walk(const Services& services, const Caller& caller, std::string_view purpose, PathAt path)
    : services_(services),
      mounts_(services.mounts),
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
  link_wants_folder_ = saved.link_wants_folder();
}

Walk::~Walk() {
  if (!started_) return;
  SavedWalk saved;
  saved.set_path(std::move(path_));
  saved.set_settled(settled_);
  saved.set_anchor(anchor_);
  saved.set_links(links_);
  saved.set_link_wants_folder(link_wants_folder_);
  caller_.memo.set_note(key_, saved.SerializeAsString());
}

bool Walk::wants_folder() const {
  return link_wants_folder_ || given_.text.ends_with('/') || last_name() == "." ||
         last_name() == "..";
}

std::string_view Walk::last_name() const {
  const std::string_view text = given_.text.substr(0, given_.text.find_last_not_of('/') + 1);
  return text.substr(text.rfind('/') + 1);
}

Result<> Walk::start() {
  if (given_.text.empty() && !given_.may_be_empty) return fail(ENOENT);
  if (!given_.text.starts_with('/')) {
    const Context& context = caller_.context;
    if (given_.folder != AT_FDCWD) {
      TRY(start_from(TRY(caller_.file(given_.folder))));
    } else if (context.folder && !services_.has(quirk::paths_by_name)) {
      TRY(start_from(context.folder));
      // Another thread may change the working folder before the next run.
      if (anchor_ > 0) caller_.memo.hold(key_, context.folder);
    } else {
      if (context.working_folder.removed()) return fail(ENOENT);
      append(context.working_folder.text());
    }
    settled_ = path_.size();
  }
  append(given_.text);
  started_ = true;
  return {};
}

Result<> Walk::start_from(const FileRef& file) {
  const auto* named = dynamic_cast<const NamedFile*>(file.get());
  if (named == nullptr || !(named->is_folder() || given_.text.empty())) return fail(ENOTDIR);
  const bool is_old = services_.has(quirk::paths_by_name);
  if (named->path().removed() && (is_old || !named->anchors_paths())) return fail(ENOENT);
  append(named->path().text());
  if (is_old || named->anchors_paths()) anchor_ = path_.size();
  return {};
}

Result<FileRef> Walk::anchor() const {
  if (FileRef held = caller_.memo.held(key_)) return held;
  return caller_.file(given_.folder);
}

Result<> Walk::drop_anchor() {
  auto& file = dynamic_cast<NamedFile&>(*TRY(anchor()));
  const FileRef parent = TRY(file.open_parent(caller_.memo));
  const Result<> found = file.refresh_path(caller_.memo);
  if (!found) return found.error().code == EXDEV ? fail(ENOENT) : found;
  const std::string rest = std::exchange(path_, {}).substr(std::exchange(anchor_, 0));
  append(file.path().text());
  settled_ = path_.size();
  if (parent) {
    anchor_ = size_of_parent(path_);
    caller_.memo.hold(key_, parent);
  }
  path_.append(rest);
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
  link_wants_folder_ |= rest.empty() && host::asks_for_folder(target) &&
                        !services_.has(quirk::ignored_trailing_slash);
  // The file system found no link above this one.
  const std::size_t parent = size_of_parent(std::string_view(path_).substr(0, size));
  settled_ = target.starts_with('/') ? 0 : parent;
  unsettle(settled_);
  path_.resize(settled_);
  append(target);
  path_.append(rest);
  return {};
}

Result<> Walk::replace_link(std::size_t size, const std::shared_ptr<NamedFile>& target) {
  if (++links_ > host::links_max) return fail(ELOOP);
  const std::string rest = std::exchange(path_, {}).substr(size);
  if (!rest.empty() && !target->is_folder()) return fail(ENOTDIR);
  append(target->path().text());
  settled_ = anchor_ = path_.size();
  path_.append(rest);
  caller_.memo.hold(key_, target);
  return {};
}

Result<Place> Walk::place_of(std::size_t size, bool follow) {
  if (path_.size() >= (services_.has(quirk::shallow_folders) ? PATH_MAX : deep_path_bytes_max))
    return fail(ENAMETOOLONG);
  std::string path = size == 0 ? "/" : path_.substr(0, size);
  FileSystem& system = mounts_.system_at(path);
  Place place{caller_, *this, system, std::move(path), follow};
  if (anchor_ > 0 && anchor_ <= size) {
    place.anchor = TRY(anchor());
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
    if (anchor_ > 0 && dots == anchor_ && !services_.has(quirk::paths_by_name)) {
      TRY(drop_anchor());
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
