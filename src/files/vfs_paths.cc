// The operations on paths: the rules that hold in every file system, and at the seams between them.
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>

#include "files/tree/fixed_file.h"
#include "files/tree/status.h"
#include "files/tree/walk.h"
#include "files/vfs_parts.h"
#include "host/paths.h"
#include "outside/quirks.h"

namespace perdure::files {
namespace {

/// A final slash or dot asks for the folder behind a link.
PathAt following_to_folder(PathAt path) {
  path.follow = path.follow || host::asks_for_folder(path.text);
  return path;
}

PathAt not_following(PathAt path) {
  path.follow = false;
  return path;
}

bool ends_in_dots(const Walk& walk) { return walk.last_name() == "." || walk.last_name() == ".."; }

Result<Status> checked_stat(const Walk& walk, Place& place) {
  const Status status = TRY(walk.stat(place));
  if (walk.wants_folder() && !S_ISDIR(status.mode)) return fail(ENOTDIR);
  return status;
}

/// Mount points, and the folders above them, can be neither made nor taken away.
bool is_fixed(const MountTable& mounts, const Place& place) {
  return mounts.is_point(place.path) || mounts.is_above_a_point(place.path);
}

/// Like Walk::run, for two paths that must be in one file system.
template <typename Operation>
Result<> run_both(Walk& from, Walk& to, Operation operation) {
  for (bool settled = false;;) {
    Place source = TRY(from.locate());
    Place target = TRY(to.locate());
    if (&source.system != &target.system && !settled) {
      // Links may yet bring them together.
      TRY(from.settle_parent());
      TRY(to.settle_parent());
      settled = true;
      continue;
    }
    Result<> result = operation(source, target);
    if (result || result.error().code != redirected_code) return result;
    settled = false;
  }
}

/// ETXTBSY if one of the image's processes runs the file, or has a shared mapping of its snapshot.
/// Otherwise it fails only to go on.
Result<> check_not_busy(const Services& services, Place& place) {
  const auto is_here = [&](const NamedFile* program) {
    return &services.mounts.system_at(program->path().text()) == &place.system;
  };
  const bool may_be_mapped = place.system.holds_objects() && services.snapshots->shares_any();
  if (services.has(quirk::simple_exec) ||
      (!may_be_mapped && std::ranges::none_of(services.programs, is_here))) {
    return {};
  }
  const Result<Status> status = place.system.stat(place);
  if (!status) return status.error().code < 0 ? std::unexpected(status.error()) : Result<>{};
  const auto is_it = [&](const NamedFile* program) { return program->is(*status); };
  if (std::ranges::any_of(services.programs, is_it) || services.snapshots->shares(*status))
    return fail(ETXTBSY);
  return {};
}

/// The program may now copy what is at that path, and remove it.
std::unexpected<Error> refuse_to_move(Services& services, const Place& source) {
  if (services.has(quirk::writes_left_behind)) return fail(EXDEV);
  for (NamedFile* writer : services.writers) {
    const TrackedPath& path = writer->path();
    if (!path.removed() && host::is_within(path.text(), source.path)) writer->note_could_not_move();
  }
  return fail(EXDEV);
}

/// O_PATH.
Result<FileRef> open_object(Services& services, const Walk& walk, Place& place, int flags) {
  if (place.system.holds_objects() && !services.has(quirk::paths_by_name)) {
    Result<FileRef> file =
        place.system.open(place, flags | (walk.wants_folder() ? O_DIRECTORY : 0), 0);
    if (file || !walk.stands_in(place, file.error())) return file;
  }
  const Status status = TRY(checked_stat(walk, place));
  if ((flags & O_DIRECTORY) != 0 && !S_ISDIR(status.mode)) return fail(ENOTDIR);
  if (auto* named = dynamic_cast<NamedFile*>(place.open_file.get());
      named != nullptr && !services.has(quirk::paths_by_name)) {
    return named->reopen(flags);
  }
  return std::make_shared<FixedFile>(Opening{services, flags, place.path, status});
}

Result<FileRef> open_at(Services& services, const Walk& walk, Place& place, int flags,
                        std::uint32_t mode) {
  if ((flags & O_PATH) != 0) return open_object(services, walk, place, flags);
  if (walk.wants_folder()) {
    if ((flags & O_CREAT) != 0) return fail(EISDIR);
    flags |= O_DIRECTORY;
  }
  if ((flags & O_CREAT) != 0 && services.mounts.is_above_a_point(place.path)) {
    return fail((flags & O_EXCL) != 0 ? EEXIST : EISDIR);
  }
  if ((access_needed(flags) & W_OK) != 0 && (flags & O_EXCL) == 0) {
    TRY(check_not_busy(services, place));
  }
  Result<FileRef> file = place.system.open(place, flags, mode);
  if (file || !walk.stands_in(place, file.error())) return file;

  const Status status = TRY(walk.stat(place));
  TRY(check_existing(status, flags));
  return std::make_shared<FixedFile>(Opening{services, flags, place.path, status});
}

}  // namespace

Result<FileRef> Vfs::open(const Caller& caller, PathAt path, int flags, std::uint32_t mode) {
  const Key key("opened", path.text, path.folder, flags);
  if (FileRef file = caller.memo.held(key)) return file;

  if ((flags & O_PATH) != 0) flags &= O_PATH | O_DIRECTORY | O_NOFOLLOW;
  const bool creates = (flags & O_CREAT) != 0;
  const bool unnamed = (flags & O_TMPFILE) == O_TMPFILE;
  if (creates && (flags & O_DIRECTORY) != 0) return fail(EINVAL);
  if (unnamed && (flags & O_ACCMODE) == O_RDONLY) return fail(EINVAL);
  constexpr int temporary_flags = O_RDWR | O_CREAT | O_EXCL;
  const bool is_temporary =
      (flags & temporary_flags) == temporary_flags && mode == (S_IRUSR | S_IWUSR) && !path.is_given;
  if (creates || unnamed) mode &= ~caller.memo.first(Key("umask"), caller.context.umask);
  mode = creates || unnamed ? mode & ALLPERMS : 0;

  if ((flags & O_NOFOLLOW) != 0 || (creates && (flags & O_EXCL) != 0)) path.follow = false;
  path = following_to_folder(path);
  if (path.follow) flags &= ~O_NOFOLLOW;
  Walk walk(parts_->services, caller, "open", path);
  FileRef file = TRY(walk.run([&](Place& place) {
    place.is_temporary = is_temporary;
    return open_at(parts_->services, walk, place, flags, mode);
  }));
  if (const auto* fixed = dynamic_cast<FixedFile*>(file.get()); fixed && (flags & O_PATH) == 0)
    TRY(fixed->check_room_to_buffer());
  caller.memo.hold(key, file);
  return file;
}

Result<Status> Vfs::stat(const Caller& caller, PathAt path) {
  Walk walk(parts_->services, caller, "stat", following_to_folder(path));
  return walk.run([&](Place& place) { return checked_stat(walk, place); });
}

Result<> Vfs::access(const Caller& caller, PathAt path, int mode) {
  Walk walk(parts_->services, caller, "access", following_to_folder(path));
  return walk.run([&](Place& place) -> Result<> {
    if (walk.wants_folder()) TRY(checked_stat(walk, place));
    Result<> allowed = place.system.access(place, mode);
    if (allowed && (mode & W_OK) != 0 && place.open_file &&
        place.open_file->mapping().kind == Mapping::Kind::pinned) {
      return fail(EROFS);
    }
    if (allowed || (mode & W_OK) != 0 || !walk.stands_in(place, allowed.error())) return allowed;
    return {};
  });
}

Result<std::string> Vfs::read_link(const Caller& caller, PathAt path) {
  Walk walk(parts_->services, caller, "read link", not_following(path));
  if (walk.wants_folder()) {
    TRY(stat(caller, path));
    return fail(EINVAL);
  }
  return walk.run([&](Place& place) {
    Result<std::string> target = place.system.read_link(place);
    return target || !walk.stands_in(place, target.error()) ? target : fail(EINVAL);
  });
}

Result<Space> Vfs::space(const Caller& caller, PathAt path) {
  Walk walk(parts_->services, caller, "space", path);
  return walk.run([&](Place& place) -> Result<Space> {
    TRY(checked_stat(walk, place));
    return place.system.space(caller.memo);
  });
}

Result<Space> Vfs::space(const Caller& caller, const File& file) {
  const auto* named = dynamic_cast<const NamedFile*>(&file);
  if (named == nullptr) return parts_->made_up.space(caller.memo);
  if (named->path().text().starts_with(memfd_prefix) && !has(quirk::fewer_options)) {
    return parts_->private_files.space(caller.memo);
  }
  return parts_->services.mounts.system_at(named->path().text()).space(caller.memo);
}

Result<> Vfs::change(const Caller& caller, PathAt path, const Change& change) {
  Walk walk(parts_->services, caller, "change", following_to_folder(path));
  return walk.run([&](Place& place) -> Result<> {
    if (walk.wants_folder()) TRY(checked_stat(walk, place));
    if (change.size) TRY(check_not_busy(parts_->services, place));
    return place.system.change(place, change);
  });
}

Result<> Vfs::make_folder(const Caller& caller, PathAt path, std::uint32_t mode) {
  const MountTable& mounts = parts_->services.mounts;
  const bool is_temporary = mode == S_IRWXU && !path.is_given;
  mode &= (ACCESSPERMS | S_ISVTX) & ~caller.memo.first(Key("umask"), caller.context.umask);
  Walk walk(parts_->services, caller, "make folder", not_following(path));
  if (ends_in_dots(walk)) {
    TRY(stat(caller, path));
    return fail(EEXIST);
  }
  return walk.run([&](Place& place) -> Result<> {
    if (is_fixed(mounts, place)) return fail(EEXIST);
    place.is_temporary = is_temporary;
    return place.system.make_folder(place, mode);
  });
}

Result<Status> Vfs::make_special(const Caller& caller, PathAt path, std::uint32_t mode) {
  const MountTable& mounts = parts_->services.mounts;
  Walk walk(parts_->services, caller, "make special", not_following(path));
  return walk.run([&](Place& place) -> Result<Status> {
    if (is_fixed(mounts, place)) return fail(EEXIST);
    if (walk.wants_folder() && !has(quirk::ignored_trailing_slash)) {
      TRY(walk.stat(place));
      return fail(EEXIST);
    }
    Result<Status> made = place.system.make_special(place, mode & ~caller.context.umask);
    if (made || made.error().code != EPERM || has(quirk::fewer_options)) return made;
    // A link may yet lead to a file system that can hold it.
    const Result<Status> taken = place.system.stat(place);
    if (taken) return fail(EEXIST);
    return taken.error().code == ENOENT ? made : taken;
  });
}

Result<> Vfs::make_symlink(const Caller& caller, PathAt path, std::string_view target) {
  if (target.empty()) return fail(ENOENT);
  const MountTable& mounts = parts_->services.mounts;
  Walk walk(parts_->services, caller, "make link", not_following(path));
  return walk.run([&](Place& place) -> Result<> {
    if (walk.wants_folder()) TRY(walk.stat(place));
    if (walk.wants_folder() || is_fixed(mounts, place)) return fail(EEXIST);
    return place.system.make_symlink(place, target);
  });
}

Result<> Vfs::remove(const Caller& caller, PathAt path, bool folder) {
  Services& services = parts_->services;
  Walk walk(services, caller, "remove", not_following(path));
  if (ends_in_dots(walk)) {
    TRY(stat(caller, path));
    if (!folder) return fail(EISDIR);
    return fail(walk.last_name() == "." ? EINVAL : ENOTEMPTY);
  }
  return walk.run([&](Place& place) -> Result<> {
    if (walk.wants_folder() && !folder) TRY(checked_stat(walk, place));
    if (is_fixed(services.mounts, place)) return fail(EBUSY);
    TRY(place.system.remove(place, folder));
    services.paths.on_remove(place.path);
    return {};
  });
}

Result<> Vfs::rename(const Caller& caller, PathAt from, PathAt to, unsigned flags) {
  if (flags != 0 && flags != RENAME_NOREPLACE && flags != RENAME_EXCHANGE) return fail(EINVAL);
  Services& services = parts_->services;
  Walk source_walk(services, caller, "rename from", not_following(from));
  Walk target_walk(services, caller, "rename to", not_following(to));
  return run_both(source_walk, target_walk, [&](Place& source, Place& target) -> Result<> {
    if (ends_in_dots(source_walk) || ends_in_dots(target_walk) ||
        is_fixed(services.mounts, source) || is_fixed(services.mounts, target)) {
      return fail(EBUSY);
    }
    if (&source.system != &target.system) {
      if (auto* tmp = dynamic_cast<SharedTmp*>(&target.system)) tmp->note_cross_rename(target);
      return refuse_to_move(services, source);
    }
    if (source_walk.wants_folder()) TRY(checked_stat(source_walk, source));
    if (target_walk.wants_folder()) {
      TRY(checked_stat(target_walk, flags == RENAME_EXCHANGE ? target : source));
    }
    const Result<> renamed = source.system.rename(source, target, flags);
    if (!renamed && renamed.error().code == EXDEV) return refuse_to_move(services, source);
    TRY(renamed);
    if (flags == RENAME_EXCHANGE) {
      services.paths.on_exchange(source.path, target.path);
    } else {
      services.paths.on_rename(source.path, target.path);
    }
    return {};
  });
}

Result<> Vfs::link(const Caller& caller, PathAt from, PathAt to) {
  const MountTable& mounts = parts_->services.mounts;
  Walk source_walk(parts_->services, caller, "link from", following_to_folder(from));
  Walk target_walk(parts_->services, caller, "link to", not_following(to));
  return run_both(source_walk, target_walk, [&](Place& source, Place& target) -> Result<> {
    // No file system follows a link at the end of the source, so that is done here.
    if (source.follow) TRY(checked_stat(source_walk, source));
    if (target_walk.wants_folder()) TRY(target_walk.stat(target));
    if (target_walk.wants_folder() || is_fixed(mounts, target)) return fail(EEXIST);
    if (source.open_file) return target.system.link_open_file(*source.open_file, target);
    if (&source.system != &target.system) return fail(EXDEV);
    return source.system.link(source, target);
  });
}

Result<> Vfs::enter(const Caller& caller, PathAt path) {
  Services& services = parts_->services;
  Walk walk(services, caller, "enter", path);
  return walk.run([&](Place& place) -> Result<> {
    const Status status = TRY(walk.stat(place));
    if (!S_ISDIR(status.mode)) return fail(ENOTDIR);
    if (place.open_file) return fail(ENOENT);
    const Result<> allowed =
        status.uid ? place.system.access(place, X_OK) : check_owner_access(status, X_OK);
    if (!allowed && !walk.stands_in(place, allowed.error())) return allowed;
    FileRef folder;
    if (!services.has(quirk::paths_by_name)) {
      // A mount's own handle already follows its folder.
      constexpr int flags = O_PATH | O_DIRECTORY;
      folder = place.system.holds_objects() && !services.mounts.is_point(place.path)
                   ? TRY(open_object(services, walk, place, flags))
                   : std::make_shared<FixedFile>(Opening{services, flags, place.path, status});
    }
    caller.context.working_folder = TrackedPath(services.paths, place.path);
    caller.context.folder = std::move(folder);
    return {};
  });
}

Result<> Vfs::hold_working_folder(const Caller& caller) {
  if (caller.context.folder || has(quirk::paths_by_name)) return {};
  const Key given_up("no working folder");
  if (caller.memo.note(given_up) != nullptr) return {};
  const Result<> entered = enter(caller, {"."});
  if (!entered && must_run_again(entered.error())) return entered;
  if (!entered) caller.memo.set_note(given_up, {});
  caller.memo.forget_calls();
  return {};
}

Result<std::string> Vfs::working_path(const Caller& caller) {
  TRY(hold_working_folder(caller));
  const TrackedPath* path = &caller.context.working_folder;
  if (caller.context.folder && !has(quirk::paths_by_name)) {
    TRY(current_name(*caller.context.folder, caller.memo));
    path = &dynamic_cast<NamedFile&>(*caller.context.folder).path();
  }
  if (path->removed()) return fail(ENOENT);
  return path->text();
}

}  // namespace perdure::files
