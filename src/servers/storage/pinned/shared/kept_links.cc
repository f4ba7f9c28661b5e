#include "servers/storage/pinned/shared/kept_links.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/vfs.h>

#include <csignal>

#include "base/anchor.h"

namespace perdure::servers::storage {
namespace {

bool is_in_memory(const Path& path) {
  struct statfs system{};
  return ::statfs(path.c_str(), &system) == 0 && system.f_type == TMPFS_MAGIC;
}

/// Linux refuses a write lease while anybody else has the file open.
bool may_be_open(const Inode& file) {
  const Result<Fd> reader = file.reopen(O_RDONLY);
  // The usual signal for a broken lease would end the server.
  return !reader || ::fcntl(reader->get(), F_SETSIG, SIGURG) != 0 ||
         ::fcntl(reader->get(), F_SETLEASE, F_WRLCK) != 0;
}

}  // namespace

bool KeptLinks::is_better_for(const Inode& file) const {
  return !is_in_memory(file.alias()) || is_in_memory(kept_folder_) || may_be_open(file);
}

Result<Inode> KeptLinks::top_at(const Path& path) const {
  Inode top = tree_.root();
  for (const Path& name : path) top = TRY(top.child_despite_mode(name));
  return top;
}

Result<std::string> KeptLinks::add(ObjectId id, const Inode& file, const std::string& path) const {
  Inode top = tree_.root();
  Path top_path;
  for (const Path& name : Path(path).parent_path()) {
    if (top.shares_mount_with(file)) break;
    top = TRY(top.child_despite_mode(name));
    top_path /= name;
  }
  if (!file.shares_mount_with(top)) return fail(EXDEV);
  if (::mkdirat(top.anchor(), kept_links_folder, S_IRWXU) == 0) TRY(top.sync());
  const Inode links = TRY(top.child(kept_links_folder));
  // Whoever else had made it could read the file there, or take it away.
  if (!links.is_folder() || links.first_status().stx_uid != ::geteuid()) return fail(EACCES);
  const std::string name = to_hex(random_bytes(16));
  const Fd note = TRY(open_file(note_of(id), O_WRONLY | O_CREAT | O_TRUNC));
  TRY(write_all(note.get(), (top_path / name).native()));
  TRY(sync_descriptor(note.get()));
  TRY(sync_folder(kept_folder_));
  TRY(checked(
      ::linkat(AT_FDCWD, file.alias().c_str(), links.anchor(), name.c_str(), AT_SYMLINK_FOLLOW)));
  TRY(links.sync());
  return top_path / kept_links_folder / name;
}

Result<Inode> KeptLinks::open(ObjectId id) const {
  const Path link = TRY(read_file(note_of(id)));
  return TRY(top_at(link.parent_path() / kept_links_folder)).child(link.filename());
}

void KeptLinks::remove(ObjectId id) const {
  const Result<std::string> note = read_file(note_of(id));
  if (!note) return;
  const Path link = *note;
  if (const Result<Inode> top = top_at(link.parent_path())) {
    const Result<Inode> links = top->child(kept_links_folder);
    if (links && ::unlinkat(links->anchor(), link.filename().c_str(), 0) == 0 && !links->sync())
      return;
    // A disk may be gone by the server's stop.
    if (link.has_parent_path()) ::unlinkat(top->anchor(), kept_links_folder, AT_REMOVEDIR);
  }
  ::unlink(anchored(note_of(id)).c_str());
}

void KeptLinks::remove_folder_if_empty() const {
  const Inode& root = tree_.root();
  if (root.child(kept_links_folder)) ::unlinkat(root.anchor(), kept_links_folder, AT_REMOVEDIR);
}

Path KeptLinks::note_of(ObjectId id) const {
  return kept_folder_ / fmt::format("{}.link", id.value());
}

}  // namespace perdure::servers::storage
