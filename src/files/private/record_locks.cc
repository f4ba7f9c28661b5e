#include "files/private/record_locks.h"

#include "files/saved_ranges.h"

namespace perdure::files {
namespace {

constexpr std::string_view record_locks_kind = "record locks";

}  // namespace

RecordLocks::RecordLocks(Inodes& inodes, Inode& inode, int owner)
    : File(O_PATH), inodes_(inodes), inode_(inode), owner_(owner) {
  ++inode_.opens;
  inode_.record_locks[owner_] = this;
}

RecordLocks::~RecordLocks() {
  inode_.record_locks.erase(owner_);
  --inode_.opens;
  inodes_.collect(inode_);
}

std::optional<RecordLock> RecordLocks::find_conflict(const Inode& inode, const File* own,
                                                     const LockRange& wanted) {
  for (const auto& [owner, holder] : inode.record_locks) {
    if (holder == own) continue;
    for (const LockRange& held : holder->locks_) {
      if (held.excludes(wanted)) return RecordLock{held, std::max(owner, RecordLock::of_open_file)};
    }
  }
  return std::nullopt;
}

Result<> RecordLocks::set(const LockRange& lock) {
  locks_ = TRY(with_lock(locks_, lock));
  return {};
}

std::string_view RecordLocks::kind() const { return record_locks_kind; }

std::string RecordLocks::save(Saver&) const {
  SavedRecordLocks saved;
  saved.set_inode(inode_.status.inode);
  saved.set_owner(owner_);
  *saved.mutable_ranges() = save_ranges(locks_);
  return saved.SerializeAsString();
}

void RecordLocks::add_kind(Restorer& restorer, Inodes& inodes) {
  restorer.add_kind(record_locks_kind, [&inodes](const SavedFile& outer) -> Result<FileRef> {
    const auto saved = TRY(parse_saved<SavedRecordLocks>(outer.state()));
    Inode* inode = inodes.find(saved.inode());
    if (inode == nullptr) return fail(EBADMSG, "the checkpoint's /tmp lacks a locked file");
    auto holder = std::make_shared<RecordLocks>(inodes, *inode, saved.owner());
    holder->locks_ = restore_ranges(saved.ranges());
    return holder;
  });
}

}  // namespace perdure::files
