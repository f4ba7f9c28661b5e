#include "servers/storage/pinned/shared/host_locks.h"

#include <sys/file.h>
#include <sys/resource.h>

#include <algorithm>

namespace perdure::servers::storage {
namespace {

struct flock to_host(const LockRange& range) {
  const bool has_end = range.end <= INT64_MAX;
  return {.l_type = static_cast<short>(range.type),
          .l_whence = SEEK_SET,
          .l_start = static_cast<off_t>(range.start),
          .l_len = has_end ? static_cast<off_t>(range.end - range.start) : 0};
}

/// Where a file system has no locks, the host's programs hold none either.
bool is_unsupported(int error) { return error == EOPNOTSUPP || error == ENOSYS || error == EINVAL; }

Result<> set(const Fd& file, bool whole_file, const LockRange& range) {
  const int kind = range.type == F_WRLCK ? LOCK_EX : range.type == F_RDLCK ? LOCK_SH : LOCK_UN;
  struct flock lock = to_host(range);
  const int result =
      whole_file ? ::flock(file.get(), kind | LOCK_NB) : ::fcntl(file.get(), F_OFD_SETLK, &lock);
  if (result == 0 || is_unsupported(errno)) return {};
  if (errno == EAGAIN || errno == EACCES)
    return fail(EAGAIN, "another program has locked the file");
  return fail(errno == EBADF ? EBADF : ENOLCK);
}

/// Cuts `within` into stretches, each with the strongest type that any of `ranges` gives it.
LockRanges strongest(const std::vector<LockRange>& ranges, const LockRange& within) {
  // By position, the changes in the numbers of readers and writers.
  std::map<std::uint64_t, std::pair<int, int>> steps{{within.start, {}}, {within.end, {}}};
  for (const LockRange& range : ranges) {
    if (range.end <= within.start || range.start >= within.end) continue;
    const auto count =
        range.type == F_WRLCK ? &std::pair<int, int>::second : &std::pair<int, int>::first;
    ++(steps[std::max(range.start, within.start)].*count);
    --(steps[std::min(range.end, within.end)].*count);
  }
  LockRanges stretches;
  int readers = 0;
  int writers = 0;
  for (auto step = steps.begin(); std::next(step) != steps.end(); ++step) {
    readers += step->second.first;
    writers += step->second.second;
    const int type = writers > 0 ? F_WRLCK : readers > 0 ? F_RDLCK : F_UNLCK;
    if (stretches.empty() || stretches.back().type != type)
      stretches.push_back({type, step->first});
    stretches.back().end = std::next(step)->first;
  }
  return stretches;
}

/// flock(2) knows no ranges.
LockRange widened(bool whole_file, const LockRange& range) {
  return whole_file ? LockRange{range.type} : range;
}

}  // namespace

std::size_t HostLocks::half_of_descriptor_limit() {
  rlimit limit{};
  return ::getrlimit(RLIMIT_NOFILE, &limit) == 0 ? limit.rlim_cur / 2 : SIZE_MAX;
}

void HostLocks::drop_unless_of(Key key, const Inode& inode) {
  const std::shared_ptr<const Fd> file = descriptor(key).lock();
  struct stat status{};
  if (!file || (::fstat(file->get(), &status) == 0 && status.st_dev == inode.device() &&
                status.st_ino == inode.number())) {
    return;
  }
  keep_only(key, {});
}

Result<HostLocks::Held*> HostLocks::held_on(Key key, const Inode& inode) {
  if (const auto found = files_.find(key); found != files_.end()) return &found->second;
  // A range needs the kind of access that it guards. But nobody can run a file that is open to
  // write.
  Result<Fd> file = inode.reopen(key.second ? O_RDONLY : O_RDWR);
  for (const int access : {O_RDONLY, O_WRONLY}) {
    if (!file) file = inode.reopen(access);
  }
  if (!file) return fail(ENOLCK, "cannot open the file to lock it: {}", file.error().message);
  return &(files_[key] = {std::make_shared<const Fd>(std::move(*file))});
}

Result<> HostLocks::add(Key key, const Inode& inode, const LockRange& range) {
  Held& held = *TRY(held_on(key, inode));
  const LockRange wanted = widened(key.second, range);
  const LockRanges before = strongest(held.ranges, wanted);
  held.ranges.push_back(wanted);
  for (const LockRange& stretch : strongest(held.ranges, wanted)) {
    const Result<> taken = set(*held.file, key.second, stretch);
    if (taken) continue;
    held.ranges.pop_back();
    // This also takes back a shared lock of flock(2), which Linux gives up before it tries.
    for (const LockRange& old : before) std::ignore = set(*held.file, key.second, old);
    return taken;
  }
  return {};
}

Result<std::optional<LockRange>> HostLocks::find_conflict(Key key, const Inode& inode,
                                                          const LockRange& range) {
  if (key.second) {
    const Result<> taken = add(key, inode, range);
    if (!taken && taken.error().code == EAGAIN) return LockRange{F_WRLCK};
    TRY(taken);
    return std::nullopt;
  }
  struct flock lock = to_host(range);
  if (::fcntl(TRY(held_on(key, inode))->file->get(), F_OFD_GETLK, &lock) != 0 ||
      lock.l_type == F_UNLCK) {
    return std::nullopt;
  }
  const auto start = static_cast<std::uint64_t>(lock.l_start);
  return LockRange{lock.l_type, start, lock.l_len == 0 ? LockRange::no_end : start + lock.l_len};
}

std::vector<ObjectId> HostLocks::files() const {
  std::vector<ObjectId> ids;
  ids.reserve(files_.size());
  for (const auto& [key, held] : files_) ids.push_back(key.first);
  return ids;
}

std::weak_ptr<const Fd> HostLocks::descriptor(Key key) const {
  const auto found = files_.find(key);
  return found == files_.end() ? nullptr : found->second.file;
}

void HostLocks::keep_only(Key key, const std::vector<LockRange>& ranges) {
  const auto found = files_.find(key);
  if (found == files_.end()) return;
  Held& held = found->second;
  held.ranges.clear();
  for (const LockRange& range : ranges) held.ranges.push_back(widened(key.second, range));
  for (const LockRange& stretch : strongest(held.ranges, {})) {
    std::ignore = set(*held.file, key.second, stretch);
  }
  if (ranges.empty()) files_.erase(found);
}

}  // namespace perdure::servers::storage
