#include "files/private/copy_out.h"

#include <sys/stat.h>

#include <algorithm>
#include <climits>

#include "files/tree/named_file.h"
#include "perdure/ops.h"

namespace perdure::files {
namespace {

constexpr int names_tried_max = 1000;

/// Notes the copy's path, and holds the copy if it is a file.
Key copy_key(const Inode& inode) { return Key("copy", inode.status.inode); }
/// Notes how many of a file's bytes have been written.
Key written_key(const Inode& inode) { return Key("written", inode.status.inode); }
/// Notes the last of a folder's names that has been copied, and has stayed.
Key passed_key(const Inode& folder) { return Key("passed", folder.status.inode); }

/// Notes the path of a finished copy, for the file's other names.
Key linked_key(const Inode& file) { return Key("linked", file.status.inode); }

/// The first of its names that has yet to be copied, or null.
const std::string* next_name(const Memo& memo, const Inode& folder) {
  const std::string* passed = memo.note(passed_key(folder));
  const auto next = folder.names.upper_bound(passed == nullptr ? "" : *passed);
  return next == folder.names.end() ? nullptr : &next->first;
}

void forget_copy(Memo& memo, const Inode& inode) {
  for (const Key key : {copy_key(inode), written_key(inode), passed_key(inode)}) memo.drop(key);
  memo.forget_calls();
}

Result<> begin_copy(Memo& memo, Mount& mount, Inodes& inodes, const Inode& inode,
                    const std::string& path) {
  if (memo.note(copy_key(inode)) != nullptr) return {};
  const std::uint32_t mode = inode.status.mode;
  if (S_ISREG(mode)) {
    memo.hold(copy_key(inode), TRY(mount.create(memo, path)));
  } else if (S_ISDIR(mode)) {
    TRY(mount.ask_folder(memo, make_operation(PERDURE_OP_MAKE_FOLDER, {S_IRWXU}, {path})));
  } else if (S_ISLNK(mode)) {
    const std::string target = inodes.read(inode, 0, inode.status.size);
    TRY(mount.ask_folder(memo, make_operation(PERDURE_OP_SYMLINK, {}, {path, target})));
  }
  memo.set_note(copy_key(inode), path);
  return {};
}

/// Where the next bytes are that need not be zeros.
std::uint64_t skip_hole(Inode& inode, std::uint64_t offset) {
  if (inode.window) return offset;
  const auto next = inode.content.chunks().lower_bound(offset / Content::chunk_bytes);
  if (next == inode.content.chunks().end()) return inode.status.size;
  return std::max(offset, next->first * Content::chunk_bytes);
}

Result<> write_content(Memo& memo, Inodes& inodes, Inode& inode, File& copy) {
  std::uint64_t offset = memo.first(written_key(inode), 0);
  while ((offset = skip_hole(inode, offset)) < inode.status.size) {
    const std::size_t size = std::min<std::uint64_t>(inode.status.size - offset, piece_bytes_max);
    memo.set_note(written_key(inode), std::to_string(offset));
    offset += TRY(copy.unfinished_write(memo) > 0
                      ? copy.finish_write(memo)
                      : copy.write(memo, inodes.read(inode, offset, size), offset));
    memo.set_note(written_key(inode), std::to_string(offset));
  }
  return copy.flush(memo, Closing::last);
}

/// Of anything but a folder that still holds names.
Result<> complete_copy(Memo& memo, Mount& mount, Inodes& inodes, Inode& inode) {
  const Status& status = inode.status;
  Change change{.mode = status.mode & (ACCESSPERMS | S_ISVTX), .modified = status.modified};
  if (const FileRef copy = memo.held(copy_key(inode))) {
    TRY(write_content(memo, inodes, inode, *copy));
    change.size = status.size;
    return copy->change(memo, change);
  }
  if (!S_ISDIR(status.mode)) return {};
  for (const auto& operation : Mount::operations_for(change, *memo.note(copy_key(inode)), false)) {
    TRY(mount.ask_folder(memo, operation));
  }
  return {};
}

/// Copies the next thing below `top` that holds no more.
Result<> copy_next_leaf(Memo& memo, Mount& mount, Inodes& inodes, Inode& top, Original original) {
  for (Inode* folder = &top;;) {
    const std::string name = *next_name(memo, *folder);
    Inode& inode = *inodes.child(*folder, name);
    const std::string path = *memo.note(copy_key(*folder)) + "/" + name;
    if (const std::string* first = memo.note(linked_key(inode))) {
      TRY(mount.ask_folder(memo, make_operation(PERDURE_OP_LINK, {}, {*first, path})));
    } else {
      TRY(begin_copy(memo, mount, inodes, inode, path));
      if (next_name(memo, inode) != nullptr) {
        folder = &inode;
        continue;
      }
      TRY(complete_copy(memo, mount, inodes, inode));
    }
    if (original == Original::goes) {
      finish_moving_out(memo, inodes, *folder, name);
      return {};
    }
    if (S_ISREG(inode.status.mode) && inode.status.links > 1)
      memo.set_note(linked_key(inode), path);
    forget_copy(memo, inode);
    memo.set_note(passed_key(*folder), name);
    return {};
  }
}

}  // namespace

Result<std::string> copy_out_to_free_name(Memo& memo, Mount& mount, Inodes& inodes, Inode& inode,
                                          std::string_view name, Original original) {
  for (int attempt = 0;; ++attempt) {
    const std::string path = attempt == 0
                                 ? std::string(name)
                                 : fmt::format("{}.{}", name.substr(0, NAME_MAX - 5), attempt);
    const Result<> begun = begin_copy(memo, mount, inodes, inode, path);
    if (begun) break;
    if (begun.error().code != EEXIST || attempt == names_tried_max)
      return std::unexpected(begun.error());
  }
  while (next_name(memo, inode) != nullptr)
    TRY(copy_next_leaf(memo, mount, inodes, inode, original));
  TRY(complete_copy(memo, mount, inodes, inode));
  return *memo.note(copy_key(inode));
}

void finish_moving_out(Memo& memo, Inodes& inodes, Inode& folder, const std::string& name) {
  Inode& inode = *inodes.child(folder, name);
  forget_copy(memo, inode);
  // The folder keeps its time, for its own copy.
  inodes.unlink(folder, name, folder.status.modified);
  inodes.collect(inode);
}

}  // namespace perdure::files
