#include "files/private/private_file.h"

#include <dirent.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <algorithm>

#include "files/caller.h"
#include "files/private/record_locks.h"
#include "files/tree/status.h"

namespace perdure::files {
namespace {

constexpr std::string_view private_kind = "private";
constexpr std::size_t page_entries_max = 256;

}  // namespace

PrivateFile::PrivateFile(Opening opening, Inodes& inodes, Inode& inode)
    : NamedFile(std::move(opening)), inodes_(inodes), inode_(inode) {
  ++inode_.opens;
}

PrivateFile::~PrivateFile() {
  set_lock(0);
  --inode_.opens;
  inodes_.collect(inode_);
}

Result<FileRef> PrivateFile::open(Opening opening, Inodes& inodes, Inode& inode) {
  TRY(check_existing(inode.status, opening.flags));
  TRY(check_owner_access(inode.status, access_needed(opening.flags)));
  if ((opening.flags & O_TRUNC) != 0 && !S_ISFIFO(inode.status.mode))
    TRY(inodes.change(inode, {.size = 0}));
  if (inode.stay == Stay::stranded) inodes.set_stay(inode, Stay::until_closed);
  return std::make_shared<PrivateFile>(std::move(opening), inodes, inode);
}

void PrivateFile::add_kind(Restorer& restorer, Services& services, Inodes& inodes) {
  NamedFile::add_kind(
      restorer, services, private_kind,
      [&inodes](Opening opening, const auto& saved) -> Result<std::shared_ptr<NamedFile>> {
        Inode* inode = inodes.find(opening.status.inode);
        if (inode == nullptr) return fail(EBADMSG, "the checkpoint's /tmp lacks an open file");
        auto file = std::make_shared<PrivateFile>(std::move(opening), inodes, *inode);
        file->set_lock(saved.lock());
        return file;
      });
}

Result<FileRef> PrivateFile::reopen(int flags) {
  return open({services(), flags, path().text(), inode_.status, true}, inodes_, inode_);
}

FileRef PrivateFile::twin() const {
  return std::make_shared<PrivateFile>(
      Opening{services(), flags(), path().text(), inode_.status, path().removed()}, inodes_,
      inode_);
}

Result<std::size_t> PrivateFile::write(Memo&, std::string_view bytes, Offset at) {
  TRY(check_not_left_behind());
  const bool appends = (flags() & O_APPEND) != 0;
  const std::uint64_t offset = appends ? inode_.status.size : at.value_or(cursor());
  TRY(inodes_.write(inode_, offset, bytes));
  if (!at) set_cursor(offset + bytes.size());
  return bytes.size();
}

Result<> PrivateFile::change(Memo&, const Change& change) {
  if (change.size) TRY(check_not_left_behind());
  return inodes_.change(inode_, change);
}

/// Writes each piece over itself, so that it is counted against the image's memory.
Result<> PrivateFile::allocate(Memo& memo, std::uint64_t offset, std::uint64_t size) {
  TRY(check_not_left_behind());
  if (memo.progress() == 0) {
    const std::uint64_t wanted =
        size - std::min(size, inode_.window ? inode_.status.size : inode_.content.held_bytes());
    if (wanted > 0 && wanted > inodes_.free_bytes(wanted)) return fail(ENOSPC);
  }
  while (memo.progress() < size) {
    TRY(memo.pace());
    const std::uint64_t start = offset + memo.progress();
    const std::size_t piece = std::min<std::uint64_t>(size - memo.progress(), piece_bytes_max);
    std::string bytes = TRY(read_at(memo, start, piece));
    bytes.resize(piece);
    // Other threads may be storing into a shared file's bytes.
    const std::size_t kept =
        inode_.window ? std::min<std::uint64_t>(
                            piece, inode_.status.size - std::min(inode_.status.size, start))
                      : 0;
    if (kept < piece)
      TRY(inodes_.write(inode_, start + kept, std::string_view(bytes).substr(kept)));
    memo.advance(piece);
  }
  return {};
}

Result<> PrivateFile::punch_hole(Memo&, std::uint64_t offset, std::uint64_t size) {
  TRY(check_not_left_behind());
  return inodes_.punch_hole(inode_, offset, size);
}

Result<> PrivateFile::lock(Memo&, int operation) {
  // As in Linux, a lock that is converted is given up first.
  set_lock(0);
  const int wanted = operation & (LOCK_SH | LOCK_EX);
  if (wanted == 0) return {};
  if (inode_.exclusive_locks > 0 || (wanted == LOCK_EX && inode_.shared_locks > 0)) {
    return (operation & LOCK_NB) != 0 ? fail(EWOULDBLOCK) : waiting();
  }
  set_lock(wanted);
  return {};
}

void PrivateFile::set_lock(int lock) {
  const auto holders = [&](int kind) -> std::size_t& {
    return kind == LOCK_SH ? inode_.shared_locks : inode_.exclusive_locks;
  };
  if (lock_ != 0) --holders(lock_);
  lock_ = lock;
  if (lock_ != 0) ++holders(lock_);
}

Result<std::optional<RecordLock>> PrivateFile::find_conflict(const Caller& caller,
                                                             LockRange wanted) {
  return RecordLocks::find_conflict(inode_, caller.find_record_locks(*this), wanted);
}

Result<> PrivateFile::lock_records(const Caller& caller, LockRange lock, bool waits) {
  if (TRY(find_conflict(caller, lock))) return waits ? waiting() : fail(EAGAIN);
  FileRef& holder = caller.record_locks(*this);
  if (!holder) {
    int owner = caller.lock_pid();
    while (owner < 0 && inode_.record_locks.contains(owner)) --owner;
    holder = std::make_shared<RecordLocks>(inodes_, inode_, owner);
  }
  return dynamic_cast<RecordLocks&>(*holder).set(lock);
}

Mapping PrivateFile::mapping() const {
  return {is_folder() ? Mapping::Kind::none : Mapping::Kind::copy};
}

std::optional<std::uint64_t> PrivateFile::named_pipe() const {
  if (!S_ISFIFO(inode_.status.mode) || (flags() & O_PATH) != 0) return std::nullopt;
  return inode_.status.inode;
}

std::string_view PrivateFile::kind() const { return private_kind; }

Result<std::string> PrivateFile::read_at(Memo&, std::uint64_t offset, std::size_t size) {
  const std::uint64_t end = inode_.status.size;
  return inodes_.read(inode_, offset, std::min<std::uint64_t>(size, end - std::min(end, offset)));
}

Result<Page> PrivateFile::list(Memo&, const std::string& after) {
  Page page;
  auto name = inode_.names.upper_bound(after);
  for (; name != inode_.names.end() && page.entries.size() < page_entries_max; ++name) {
    const std::uint32_t mode = inodes_.find(name->second)->status.mode;
    page.entries.push_back({name->first, static_cast<std::uint8_t>(IFTODT(mode)), name->second});
  }
  page.more = name != inode_.names.end();
  return page;
}

void PrivateFile::save_own(SavedNamedFile& saved, Saver&) const { saved.set_lock(lock_); }

}  // namespace perdure::files
