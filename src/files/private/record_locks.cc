#include "files/private/record_locks.h"

#include <algorithm>

#include "files/state.pb.h"

namespace perdure::files {
namespace {

constexpr std::string_view record_locks_kind = "record locks";

}  // namespace

RecordLocks::RecordLocks(Inodes& inodes, Inode& inode, int pid)
    : File(O_PATH), inodes_(inodes), inode_(inode), pid_(pid) {
  ++inode_.opens;
  inode_.record_locks[pid_] = this;
}

RecordLocks::~RecordLocks() {
  inode_.record_locks.erase(pid_);
  --inode_.opens;
  inodes_.collect(inode_);
}

std::optional<RecordLock> RecordLocks::find_conflict(const Inode& inode, const RecordLock& wanted) {
  if (wanted.type == F_UNLCK) return std::nullopt;
  for (const auto& [pid, holder] : inode.record_locks) {
    if (pid == wanted.pid) continue;
    for (const RecordLock& held : holder->locks_) {
      const bool overlaps = held.start < wanted.end && wanted.start < held.end;
      if (overlaps && (held.type == F_WRLCK || wanted.type == F_WRLCK)) return held;
    }
  }
  return std::nullopt;
}

Result<> RecordLocks::set(const RecordLock& lock) {
  RecordLock joined = lock;
  std::vector<RecordLock> locks;
  for (const RecordLock& held : locks_) {
    if (held.type == lock.type && held.start <= lock.end && lock.start <= held.end) {
      joined.start = std::min(joined.start, held.start);
      joined.end = std::max(joined.end, held.end);
      continue;
    }
    if (held.start < lock.start) {
      locks.push_back({held.type, held.start, std::min(held.end, lock.start), pid_});
    }
    if (held.end > lock.end) {
      locks.push_back({held.type, std::max(held.start, lock.end), held.end, pid_});
    }
  }
  if (lock.type != F_UNLCK) locks.push_back(joined);
  if (locks.size() > record_locks_max) return fail(ENOLCK);
  std::ranges::sort(locks, {}, &RecordLock::start);
  locks_ = std::move(locks);
  return {};
}

std::string_view RecordLocks::kind() const { return record_locks_kind; }

std::string RecordLocks::save(Saver&) const {
  SavedRecordLocks saved;
  saved.set_inode(inode_.status.inode);
  saved.set_pid(pid_);
  for (const RecordLock& lock : locks_) {
    SavedRecordLocks::Range& range = *saved.add_ranges();
    range.set_type(lock.type);
    range.set_start(lock.start);
    range.set_end(lock.end);
  }
  return saved.SerializeAsString();
}

void RecordLocks::add_kind(Restorer& restorer, Inodes& inodes) {
  restorer.add_kind(record_locks_kind, [&inodes](const SavedFile& outer) -> Result<FileRef> {
    const auto saved = TRY(parse_saved<SavedRecordLocks>(outer.state()));
    Inode* inode = inodes.find(saved.inode());
    if (inode == nullptr) return fail(EBADMSG, "the checkpoint's /tmp lacks a locked file");
    auto holder = std::make_shared<RecordLocks>(inodes, *inode, saved.pid());
    for (const SavedRecordLocks::Range& range : saved.ranges()) {
      holder->locks_.push_back({range.type(), range.start(), range.end(), saved.pid()});
    }
    return holder;
  });
}

}  // namespace perdure::files
