#include "kit/sqlite/object_files.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <future>

#include "io/disk.h"

namespace perdure::kit::sqlite {
namespace {

/// A node keeps dozens of copies.
constexpr std::size_t open_files_max = 32;
/// Each sync of a file empties the device's cache, so past this one `syncfs` is quicker.
constexpr std::size_t single_syncs_max = 32;
/// Past this, a sync is worth a thread.
constexpr auto quick_sync_time_max = std::chrono::milliseconds(2);

/// Returns an errno, or 0. Syncs that run together share a commit of the file system's journal.
int sync_files(const std::vector<Fd>& files) {
  const auto sync = [](int file) { return ::fdatasync(file) == 0 ? 0 : errno; };
  std::vector<std::future<int>> together;
  bool is_slow = false;
  int error = 0;
  for (const Fd& file : files) {
    if (is_slow) {
      together.push_back(std::async(sync, file.get()));
      continue;
    }
    const auto began = std::chrono::steady_clock::now();
    error = std::max(error, sync(file.get()));
    is_slow = std::chrono::steady_clock::now() - began > quick_sync_time_max;
  }
  for (std::future<int>& one : together) error = std::max(error, one.get());
  return error;
}

}  // namespace

Result<std::vector<std::uint64_t>> ObjectFiles::list(const Path& parent) {
  std::vector<std::uint64_t> objects;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(folder_in(parent), error), end;
       !error && entry != end; entry.increment(error)) {
    const std::string name = entry->path().filename();
    const std::uint64_t object = std::strtoull(name.c_str(), nullptr, 10);
    if (name == std::to_string(object)) objects.push_back(object);
  }
  if (error && error.value() != ENOENT) {
    return fail(error.value(), "cannot list {}: {}", folder_in(parent).string(), error.message());
  }
  std::ranges::sort(objects);
  return objects;
}

Path ObjectFiles::path_of(std::uint64_t object) const { return folder_ / std::to_string(object); }

Result<int> ObjectFiles::open(std::uint64_t object, bool may_create) {
  if (const auto found = open_.find(object); found != open_.end()) return found->second.get();
  const int flags = O_RDWR | (may_create ? O_CREAT : 0);
  auto file = open_file(path_of(object), flags);
  if (!file && file.error().code == ENOENT) {
    if (!may_create) return -1;
    if (::mkdir(folder_.c_str(), 0700) != 0) return fail_errno("cannot make {}", folder_.string());
    file = open_file(path_of(object), flags);
  }
  if (open_.size() >= open_files_max) open_.erase(open_.begin());
  return open_.emplace(object, TRY(std::move(file))).first->second.get();
}

Result<std::string> ObjectFiles::read(std::uint64_t object, std::uint64_t offset,
                                      std::size_t size) {
  const int fd = TRY(open(object, false));
  std::string bytes;
  if (fd >= 0) bytes = TRY(read_at(fd, offset, size));
  bytes.resize(size);
  return bytes;
}

Result<> ObjectFiles::apply(const Edit& edit) {
  unsynced_.insert(edit.object);
  Result<> done = edit.is_allocation   ? allocate(edit)
                  : edit.bytes.empty() ? clear(edit)
                                       : write(edit);
  if (done) return {};
  return fail(done.error().code == EDQUOT ? ENOSPC : done.error().code, "{}: {}",
              path_of(edit.object).string(), done.error().message);
}

Result<> ObjectFiles::write(const Edit& edit) {
  return write_at(TRY(open(edit.object, true)), edit.offset, edit.bytes);
}

bool ObjectFiles::has_space_up_to(std::uint64_t object, std::uint64_t end) {
  struct stat status{};
  return ::fstat(open(object, false).value_or(-1), &status) == 0 &&
         status.st_blocks * S_BLKSIZE >= std::max(status.st_size, static_cast<off_t>(end));
}

// One that fails keeps what it has taken, so it is not tried on a disk that it would fill.
Result<> ObjectFiles::allocate(const Edit& edit) {
  const int fd = TRY(open(edit.object, true));
  if (TRY(io::space_of(folder_)).free_bytes > edit.size) {
    ::fallocate(fd, FALLOC_FL_KEEP_SIZE, static_cast<off_t>(edit.offset),
                static_cast<off_t>(edit.size));
  }
  return {};
}

Result<> ObjectFiles::clear(const Edit& edit) {
  if (edit.is_truncation() && edit.offset == 0) {
    open_.erase(edit.object);
    if (::unlink(path_of(edit.object).c_str()) == 0 || errno == ENOENT) return {};
    return fail_errno("cannot remove it");
  }
  const int fd = TRY(open(edit.object, false));
  if (fd < 0) return {};
  struct stat status{};
  if (::fstat(fd, &status) != 0) return fail_errno("cannot find its size");
  const auto start = static_cast<off_t>(edit.offset);
  const off_t end = std::min(static_cast<off_t>(edit.end()), status.st_size);
  if (start >= end) return {};
  if (end == status.st_size) {
    return ::ftruncate(fd, start) == 0 ? Result<>() : fail_errno("cannot truncate it");
  }
  if (::fallocate(fd, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, start, end - start) == 0)
    return {};
  if (errno != EOPNOTSUPP) return fail_errno("cannot make a hole in it");
  const std::string zeros(1 << 20, '\0');
  for (off_t at = start; at < end; at += std::ssize(zeros)) {
    TRY(write_at(fd, at, std::string_view(zeros).substr(0, end - at)));
  }
  return {};
}

Result<> ObjectFiles::sync() {
  if (unsynced_.empty()) return {};
  // Whatever the cause, a later sync may succeed without these edits. So none may be tried.
  const auto synced = [&](int result) -> Result<> {
    if (result == 0) return {};
    return fail(EIO, "{}", fail_errno("cannot sync {}", folder_.string()).error().message);
  };
  const auto folder = open_file(folder_, O_RDONLY | O_DIRECTORY);
  if (!folder && folder.error().code != ENOENT) return std::unexpected(folder.error());
  if (folder && unsynced_.size() > single_syncs_max) {
    TRY(synced(::syncfs(folder->get())));
  } else if (folder) {
    std::vector<Fd> files;
    for (const std::uint64_t object : unsynced_) {
      const int fd = TRY(open(object, false));
      if (fd >= 0 && files.emplace_back(::fcntl(fd, F_DUPFD_CLOEXEC, 0)).get() < 0) {
        return fail_errno("cannot open {}", path_of(object).string());
      }
    }
    errno = sync_files(files);
    TRY(synced(errno));
    // A process that was killed may have made the names, and not synced them.
    TRY(synced(::fsync(folder->get())));
    if (!is_folder_synced_) TRY(sync_folder(folder_.parent_path()));
    is_folder_synced_ = true;
  }
  unsynced_.clear();
  return {};
}

}  // namespace perdure::kit::sqlite
