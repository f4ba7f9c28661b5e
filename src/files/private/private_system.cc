#include "files/private/private_system.h"

#include <linux/magic.h>
#include <sys/stat.h>

#include <climits>
#include <cstdio>
#include <deque>

#include "files/private/private_file.h"
#include "files/private/record_locks.h"
#include "files/tree/status.h"
#include "host/paths.h"
#include "outside/quirks.h"

namespace perdure::files {
namespace {

bool is_folder(const Inode& inode) { return S_ISDIR(inode.status.mode); }

std::string target_of(const Inode& link) { return link.content.read(0, link.status.size); }

Result<> check_may_edit(const Inode& folder) {
  if (folder.status.links == 0) return fail(ENOENT);
  return check_owner_access(folder.status, W_OK | X_OK);
}

/// Whether `inode` may be taken away by rmdir(2), if `as_folder`, or else by unlink(2).
Result<> check_removable(const Inode& inode, bool as_folder) {
  if (is_folder(inode) != as_folder) return fail(as_folder ? ENOTDIR : EISDIR);
  if (!inode.names.empty()) return fail(ENOTEMPTY);
  return {};
}

}  // namespace

PrivateSystem::PrivateSystem(Services& services, Vfs::MemoryGauge memory_bytes)
    : services_(services), inodes_(services, std::move(memory_bytes)) {
  services.private_files = this;
}

void PrivateSystem::prepare_folder(std::string_view path, std::uint32_t mode) {
  Inode* folder = &inodes_.root();
  for (const std::string_view name : host::split(path, '/')) {
    if (!folder->names.contains(name)) {
      const Result<Inode*> made = inodes_.make(S_IFDIR | mode, {});
      if (!made) return;
      inodes_.link(*folder, name, **made, {});
    }
    folder = inodes_.child(*folder, name);
  }
}

Inode& PrivateSystem::prepared_folder(std::string_view path) {
  Inode* folder = &inodes_.root();
  for (const std::string_view name : host::split(path, '/')) folder = inodes_.child(*folder, name);
  return *folder;
}

SavedPrivate PrivateSystem::save(image::Snapshot& snapshot) {
  SavedPrivate saved = archive_.save(inodes_, snapshot);
  saved.clear_shared_pages();
  shared_pages().save(*saved.mutable_shared_pages(), snapshot);
  return saved;
}

Result<> PrivateSystem::restore(const SavedPrivate& saved, Restorer& restorer) {
  PrivateFile::add_kind(restorer, services_, inodes_);
  RecordLocks::add_kind(restorer, inodes_);
  TRY(shared_pages().restore(saved.shared_pages(), restorer.source()));
  return archive_.restore(inodes_, saved, restorer.source());
}

Result<PrivateSystem::Slot> PrivateSystem::find(Place& place) {
  Slot slot{.inode = &inodes_.root()};
  std::size_t size = 0;
  if (const auto* anchor = dynamic_cast<PrivateFile*>(place.anchor.get());
      anchor != nullptr && !services_.has(quirk::paths_by_name)) {
    slot.inode = &anchor->inode();
    size = place.anchor_size;
  }
  for (const std::string_view name : host::split(std::string_view(place.path).substr(size), '/')) {
    if (slot.inode == nullptr) return fail(ENOENT);
    if (!is_folder(*slot.inode)) return fail(ENOTDIR);
    TRY(check_owner_access(slot.inode->status, X_OK));
    if (name.size() > NAME_MAX) return fail(ENAMETOOLONG);

    slot = {slot.inode, name, inodes_.child(*slot.inode, name)};
    size += 1 + name.size();
    const bool is_link = slot.inode != nullptr && S_ISLNK(slot.inode->status.mode);
    if (is_link && (place.follow || size < place.path.size())) {
      return place.through_link(size, target_of(*slot.inode));
    }
  }
  return slot;
}

Result<Inode*> PrivateSystem::existing(Place& place) {
  Inode* inode = TRY(find(place)).inode;
  if (inode == nullptr) return fail(ENOENT);
  return inode;
}

Result<PrivateSystem::Slot> PrivateSystem::vacant(Place& place) {
  const Slot slot = TRY(find(place));
  if (slot.inode != nullptr) return fail(EEXIST);
  TRY(check_may_edit(*slot.folder));
  TRY(inodes_.check_room_for_name());
  return slot;
}

Result<Inode*> PrivateSystem::create(Place& place, std::uint32_t mode) {
  const Slot slot = TRY(vacant(place));
  Inode* inode = TRY(inodes_.make(mode, services_.now()));
  inodes_.link(*slot.folder, slot.name, *inode, services_.now());
  return inode;
}

Result<Status> PrivateSystem::stat(Place& place) { return TRY(existing(place))->status; }

Result<FileRef> PrivateSystem::open_unnamed(std::string path, int flags, std::uint32_t mode) {
  Inode& inode = *TRY(inodes_.make(S_IFREG | mode, services_.now()));
  inode.linkable = (flags & O_EXCL) == 0;
  return std::make_shared<PrivateFile>(
      Opening{services_, flags & ~O_TMPFILE, std::move(path), inode.status, true}, inodes_, inode);
}

Result<FileRef> PrivateSystem::open(Place& place, int flags, std::uint32_t mode) {
  Inode* inode = TRY(find(place)).inode;
  if (inode == nullptr) {
    if ((flags & O_CREAT) == 0) return fail(ENOENT);
    inode = TRY(create(place, S_IFREG | mode));
    return std::make_shared<PrivateFile>(Opening{services_, flags, place.path, inode->status},
                                         inodes_, *inode);
  }
  if ((flags & O_TMPFILE) == O_TMPFILE) {
    if (!is_folder(*inode)) return fail(ENOTDIR);
    TRY(check_may_edit(*inode));
    return open_unnamed(fmt::format("{}/#{}", place.path, inodes_.next_number()), flags, mode);
  }
  const bool is_removed =
      inode->status.links == 0 && place.anchor && !services_.has(quirk::paths_by_name);
  return PrivateFile::open({services_, flags, place.path, inode->status, is_removed}, inodes_,
                           *inode);
}

Result<Space> PrivateSystem::space(Memo&) {
  return Space{TMPFS_MAGIC, services_.memory_bytes_max(), inodes_.free_bytes()};
}

Result<std::string> PrivateSystem::read_link(Place& place) {
  const Inode& inode = *TRY(existing(place));
  if (!S_ISLNK(inode.status.mode)) return fail(EINVAL);
  return target_of(inode);
}

Result<> PrivateSystem::change(Place& place, const Change& change) {
  Inode& inode = *TRY(existing(place));
  if (change.size && !is_folder(inode)) TRY(check_owner_access(inode.status, W_OK));
  return inodes_.change(inode, change);
}

Result<> PrivateSystem::make_folder(Place& place, std::uint32_t mode) {
  TRY(create(place, S_IFDIR | mode));
  return {};
}

Result<> PrivateSystem::make_symlink(Place& place, std::string_view target) {
  Inode& inode = *TRY(create(place, S_IFLNK | ACCESSPERMS));
  Result<> written = inodes_.write(inode, 0, target);
  if (!written) TRY(remove(place, false));
  return written;
}

Result<Status> PrivateSystem::make_special(Place& place, std::uint32_t mode) {
  return TRY(create(place, mode))->status;
}

Result<> PrivateSystem::remove(Place& place, bool folder) {
  const Slot slot = TRY(find(place));
  if (slot.inode == nullptr) return fail(ENOENT);
  TRY(check_may_edit(*slot.folder));
  TRY(check_removable(*slot.inode, folder));
  inodes_.unlink(*slot.folder, slot.name, services_.now());
  inodes_.collect(*slot.inode);
  return {};
}

Result<> PrivateSystem::rename(Place& from, Place& to, unsigned flags) {
  const Slot source = TRY(find(from));
  const Slot target = TRY(find(to));
  const bool exchanges = (flags & RENAME_EXCHANGE) != 0;
  if (source.inode == nullptr || (exchanges && target.inode == nullptr)) return fail(ENOENT);
  if ((flags & RENAME_NOREPLACE) != 0 && target.inode != nullptr) return fail(EEXIST);
  if (source.inode == target.inode) return {};
  if (host::is_within(to.path, from.path)) return fail(EINVAL);
  if (host::is_within(from.path, to.path)) return fail(exchanges ? EINVAL : ENOTEMPTY);
  TRY(check_may_edit(*source.folder));
  TRY(check_may_edit(*target.folder));
  // Its ".." would be rewritten.
  if (is_folder(*source.inode) && source.folder != target.folder &&
      !services_.has(quirk::lax_permissions)) {
    TRY(check_owner_access(source.inode->status, W_OK));
  }
  if (target.inode != nullptr && !exchanges) {
    TRY(check_removable(*target.inode, is_folder(*source.inode)));
  }

  const Duration now = services_.now();
  inodes_.unlink(*source.folder, source.name, now);
  if (target.inode != nullptr) {
    inodes_.unlink(*target.folder, target.name, now);
    if (exchanges) inodes_.link(*source.folder, source.name, *target.inode, now);
    inodes_.collect(*target.inode);
  }
  inodes_.link(*target.folder, target.name, *source.inode, now);
  return {};
}

Result<> PrivateSystem::link(Place& from, Place& to) {
  Inode& inode = *TRY(existing(from));
  const Slot slot = TRY(vacant(to));
  if (is_folder(inode)) return fail(EPERM);
  inodes_.link(*slot.folder, slot.name, inode, services_.now());
  return {};
}

Result<> PrivateSystem::link_open_file(File& file, Place& to) {
  const auto* own = dynamic_cast<PrivateFile*>(&file);
  if (own == nullptr) return fail(EXDEV);
  const Slot slot = TRY(vacant(to));
  Inode& inode = own->inode();
  if (inode.status.links == 0 && !inode.linkable) return fail(ENOENT);
  inodes_.link(*slot.folder, slot.name, inode, services_.now());
  return {};
}

}  // namespace perdure::files
