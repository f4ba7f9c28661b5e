#include "servers/storage/apply.h"

#include <fcntl.h>

#include <array>
#include <chrono>
#include <cstdio>

namespace perdure::servers::storage {
namespace {

timespec to_timespec(std::int64_t ns) {
  if (ns == INT64_MIN) return {.tv_sec = 0, .tv_nsec = UTIME_OMIT};
  constexpr std::int64_t second = 1'000'000'000;
  const std::int64_t rest = ns % second;
  return rest < 0 ? timespec{ns / second - 1, rest + second} : timespec{ns / second, rest};
}

Result<> unknown_kind(const Intent& intent) {
  return fail(EBADMSG, "an intent is of the unknown kind {}", static_cast<int>(intent.kind()));
}

Result<> add_link(const Inode& inode, const Place& place) {
  return checked(::linkat(AT_FDCWD, inode.alias().c_str(), place.folder.anchor(),
                          place.name.c_str(), AT_SYMLINK_FOLLOW));
}

Result<> create(const Intent& intent, const Place& place, const std::optional<Inode>& draft) {
  const int folder = place.folder.anchor();
  const char* name = place.name.c_str();
  if (!intent.source().empty()) {
    const char* draft_name = intent.source().c_str();
    if (place.entry || ::renameat(folder, draft_name, folder, name) != 0) {
      ::unlinkat(folder, draft_name, 0);
    }
  } else if (draft) {
    TRY(add_link(*draft, place));
  }
  if (!draft && ::mknodat(folder, name, S_IFREG | intent.mode(), 0) != 0 && errno != EEXIST) {
    return fail(errno);
  }

  // A draft with no name is lost in a crash, and its stand-in is known only by being empty.
  const Inode file = TRY(place.folder.child(place.name));
  if (file.identity() != intent.identity()) {
    if (draft || !file.is_file() || TRY(file.status()).stx_size != 0) return fail(EEXIST);
    TRY(checked(::chmod(file.alias().c_str(), intent.mode())));
  }
  return file.sync();
}

Result<> make_folder(const Intent& intent, const Place& place) {
  if (!place.entry) {
    TRY(checked(::mkdirat(place.folder.anchor(), place.name.c_str(), intent.mode())));
  }
  const Inode folder = TRY(place.folder.child(place.name));
  if (!folder.is_folder()) return fail(EEXIST);
  if (TRY(folder.entries()).empty()) {
    // The caller's umask has been applied, and the server's must not be.
    const mode_t inherited = TRY(folder.status()).stx_mode & S_ISGID;
    ::chmod(folder.alias().c_str(), intent.mode() | inherited);  // Some file systems have no modes.
  }
  return folder.sync();
}

Result<> make_symlink(const Intent& intent, const Place& place) {
  if (place.entry && place.entry->link_target() == intent.source()) return {};
  return checked(::symlinkat(intent.source().c_str(), place.folder.anchor(), place.name.c_str()));
}

Result<> make_link(const Intent& intent, const Place& place, const Tree& tree) {
  if (place.holds(intent.identity())) return {};
  const Place existing = TRY(tree.find(intent.source()));
  if (!existing.holds(intent.identity())) return fail(ENOENT);
  return add_link(*existing.entry, place);
}

Result<> remove(const Intent& intent, const Place& place) {
  if (!place.holds(intent.identity())) return {};
  return checked(::unlinkat(place.folder.anchor(), place.name.c_str(),
                            place.entry->is_folder() ? AT_REMOVEDIR : 0));
}

Result<> rename(const Intent& intent, const Place& to, const Tree& tree) {
  const Place from = TRY(tree.find(intent.source()));
  if (from.holds(intent.identity())) {
    // RENAME_NOREPLACE is checked here, because some file systems refuse the flag.
    if (to.entry && intent.flags() != 0) return fail(EEXIST);
    TRY(checked(
        ::renameat(from.folder.anchor(), from.name.c_str(), to.folder.anchor(), to.name.c_str())));
  } else if (!to.holds(intent.identity())) {
    return fail(ENOENT);
  }
  return from.folder.is(to.folder) ? Result<>() : from.folder.sync();
}

Result<> change(const Intent& intent, const Place& place, const Tree& tree,
                const std::optional<Inode>& draft) {
  switch (intent.kind()) {
    case Intent::CREATE:
      return create(intent, place, draft);
    case Intent::MAKE_FOLDER:
      return make_folder(intent, place);
    case Intent::SYMLINK:
      return make_symlink(intent, place);
    case Intent::LINK:
      return make_link(intent, place, tree);
    case Intent::REMOVE:
      return remove(intent, place);
    case Intent::RENAME:
      return rename(intent, place, tree);
    default:
      return unknown_kind(intent);
  }
}

}  // namespace

Result<> apply_edit(const Intent& intent, const Inode& inode) {
  switch (intent.kind()) {
    case Intent::WRITE:
      return write_at(TRY(inode.writer()), intent.offset(), intent.data());
    case Intent::TRUNCATE:
      return checked(::ftruncate(TRY(inode.writer()), intent.offset()));
    case Intent::SET_MODE:
      return checked(::chmod(inode.alias().c_str(), intent.mode()));
    case Intent::SET_TIMES: {
      const std::array times{to_timespec(intent.atime_ns()), to_timespec(intent.mtime_ns())};
      return checked(::utimensat(inode.anchor(), "", times.data(), AT_EMPTY_PATH));
    }
    default:
      return unknown_kind(intent);
  }
}

Result<> apply_name_change(const Intent& intent, const Tree& tree,
                           const std::optional<Inode>& draft) {
  const Place place = TRY(tree.find(intent.path()));
  TRY(change(intent, place, tree, draft));
  return place.folder.sync();
}

}  // namespace perdure::servers::storage
