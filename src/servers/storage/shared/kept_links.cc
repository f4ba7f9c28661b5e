#include "servers/storage/shared/kept_links.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/vfs.h>

namespace perdure::servers::storage {

bool KeptLinks::is_better_for(const Inode& file) const {
  struct statfs theirs{};
  struct statfs own{};
  return file.shares_mount_with(tree_.root()) && ::fstatfs(file.anchor(), &theirs) == 0 &&
         ::statfs(kept_folder_.c_str(), &own) == 0 &&
         theirs.f_blocks * theirs.f_frsize > own.f_blocks * own.f_frsize &&
         (theirs.f_type != TMPFS_MAGIC || own.f_type == TMPFS_MAGIC);
}

Result<> KeptLinks::add(ObjectId id, const Inode& file) const {
  const Inode& root = tree_.root();
  if (!file.shares_mount_with(root)) return fail(EXDEV);
  if (::mkdirat(root.anchor(), kept_links_folder, S_IRWXU) == 0) TRY(root.sync());
  const Inode links = TRY(folder());
  // Whoever else had made it could read the file there, or take it away.
  if (!links.is_folder() || links.first_status().stx_uid != ::geteuid()) return fail(EACCES);
  const std::string name = to_hex(random_bytes(16));
  const Fd note = TRY(open_file(note_of(id), O_WRONLY | O_CREAT | O_TRUNC));
  TRY(write_all(note.get(), name));
  TRY(sync_descriptor(note.get()));
  TRY(sync_folder(kept_folder_));
  TRY(checked(
      ::linkat(AT_FDCWD, file.alias().c_str(), links.anchor(), name.c_str(), AT_SYMLINK_FOLLOW)));
  return links.sync();
}

Result<Inode> KeptLinks::open(ObjectId id) const {
  const std::string name = TRY(read_file(note_of(id)));
  return TRY(folder()).child(name);
}

void KeptLinks::remove(ObjectId id) const {
  const Result<std::string> name = read_file(note_of(id));
  if (!name) return;
  const Result<Inode> links = folder();
  if (links && ::unlinkat(links->anchor(), name->c_str(), 0) == 0 && !links->sync()) return;
  ::unlink(note_of(id).c_str());
}

void KeptLinks::remove_folder_if_empty() const {
  if (folder()) ::unlinkat(tree_.root().anchor(), kept_links_folder, AT_REMOVEDIR);
}

Path KeptLinks::note_of(ObjectId id) const {
  return kept_folder_ / fmt::format("{}.link", id.value());
}

}  // namespace perdure::servers::storage
