#include "kit/sqlite/object_files.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <future>
#include <set>

#include "base/anchor.h"
#include "base/id.h"
#include "base/presence.h"
#include "io/disk.h"
#include "kit/sqlite/object_room.h"

namespace perdure::kit::sqlite {
namespace {

/// Each sync of a file empties the device's cache, so past this one `syncfs` is quicker.
constexpr std::size_t single_syncs_max = 32;
/// A node keeps dozens of copies. But a file that is to be synced singly must stay open, since the
/// kernel may forget the failed write-back of a closed one.
constexpr std::size_t open_files_max = single_syncs_max + 1;
/// Past this, a sync is worth a thread.
constexpr auto quick_sync_time_max = std::chrono::milliseconds(2);

/// Writes the files' pages, and returns an errno or 0. A file system such as ext4 finds blocks for
/// them only now, so the first sync's commit of its journal then serves all of these files.
int write_back(const std::vector<int>& files) {
  if (files.size() < 2) return 0;
  for (const unsigned step : {SYNC_FILE_RANGE_WRITE, SYNC_FILE_RANGE_WAIT_AFTER}) {
    for (const int file : files) {
      // A failed write that this reports is not reported to the sync again.
      if (::sync_file_range(file, 0, 0, step) != 0 && errno != ENOSYS) return errno;
    }
  }
  return 0;
}

/// Returns an errno, or 0. Slow syncs run together, so that they share the disk's flushes.
int sync_files(const std::vector<int>& files) {
  const auto sync = [](int file) { return ::fdatasync(file) == 0 ? 0 : errno; };
  std::vector<std::future<int>> together;
  bool is_slow = false;
  int error = write_back(files);
  for (const int file : files) {
    if (is_slow) {
      together.push_back(std::async(sync, file));
      continue;
    }
    const auto began = std::chrono::steady_clock::now();
    error = std::max(error, sync(file));
    is_slow =
        file != files.front() && std::chrono::steady_clock::now() - began > quick_sync_time_max;
  }
  for (std::future<int>& one : together) error = std::max(error, one.get());
  return error;
}

/// The names in that folder which are numbers, in order.
Result<std::vector<std::uint64_t>> numbers_in(const Path& folder, std::string_view suffix = "") {
  std::set<std::uint64_t> numbers;
  for (std::string& name : TRY(list_folder(folder))) {
    if (name.ends_with(suffix)) name.resize(name.size() - suffix.size());
    const std::uint64_t number = std::strtoull(name.c_str(), nullptr, 10);
    if (name == std::to_string(number)) numbers.insert(number);
  }
  return std::vector(numbers.begin(), numbers.end());
}

bool is_zeros(std::string_view bytes) {
  return bytes.find_first_not_of('\0') == std::string_view::npos;
}

constexpr std::string_view far_suffix = ".far";
constexpr std::string_view dropped_prefix = "objects.damaged-";

}  // namespace

Result<std::vector<std::uint64_t>> ObjectFiles::list(const Path& parent) {
  return numbers_in(folder_in(parent), far_suffix);
}

// ext4 and XFS give EBADMSG for a bad checksum of their own, and EUCLEAN for other corruption.
bool ObjectFiles::is_damage(const Error& error) {
  constexpr std::array codes{EIO, EBADMSG, EUCLEAN, ENODATA, EILSEQ, EACCES, EPERM, EISDIR};
  return std::ranges::count(codes, error.code) > 0;
}

Path ObjectFiles::far_folder_of(std::uint64_t object) const {
  return folder_ / fmt::format("{}{}", object, far_suffix);
}

Path ObjectFiles::path_of(File file) const {
  const auto [object, part] = file;
  return part == 0 ? folder_ / std::to_string(object)
                   : far_folder_of(object) / std::to_string(part);
}

Result<std::vector<std::uint64_t>> ObjectFiles::parts_of(std::uint64_t object) const {
  auto parts = TRY(numbers_in(far_folder_of(object)));
  parts.insert(parts.begin(), 0);
  return parts;
}

Result<ObjectFiles::Extent> ObjectFiles::locate(std::uint64_t object, std::uint64_t offset,
                                                std::uint64_t end) {
  std::uint64_t first_end = part_bytes;
  if (end > part_bytes) first_end = std::max(part_bytes, TRY(size_of(File(object, 0))));
  if (offset < first_end) return Extent{{object, 0}, offset, std::min(end, first_end) - offset};
  const std::uint64_t within = offset % part_bytes;
  return Extent{{object, offset / part_bytes}, within, std::min(end - offset, part_bytes - within)};
}

// Walking the whole path, with its check of the mounts, was a fifth of a busy storage server's
// work.
Result<Fd> ObjectFiles::open_existing(File file) {
  if (open_folder_ && file.second == 0) {
    Fd opened(
        ::openat(open_folder_.get(), std::to_string(file.first).c_str(), access_ | O_CLOEXEC));
    if (opened) return opened;
  }
  Fd opened = TRY(open_file(path_of(file), access_));
  if (!open_folder_) open_folder_ = open_file(folder_, O_PATH | O_DIRECTORY).value_or(Fd());
  return opened;
}

Result<int> ObjectFiles::open(File file, bool may_create) {
  if (const auto found = open_.find(file); found != open_.end()) return found->second.get();
  auto opened = open_existing(file);
  if (!opened && opened.error().code == ENOENT) {
    if (!may_create) return -1;
    are_names_synced_ = false;
    opened = create(file);
  }
  if (open_.size() >= open_files_max) {
    const auto synced = std::ranges::find_if(
        open_, [&](const auto& one) { return !unsynced_.contains(one.first); });
    open_.erase(synced == open_.end() ? open_.begin() : synced);
  }
  return open_.emplace(file, TRY(std::move(opened))).first->second.get();
}

Result<Fd> ObjectFiles::create(File file) const {
  if (lacks_inodes(folder_.parent_path())) return fail(ENOSPC, "the disk is short of inodes");
  const Path path = path_of(file);
  auto created = open_file(path, O_RDWR | O_CREAT);
  if (created || created.error().code != ENOENT) return created;
  for (const Path& folder : {folder_, path.parent_path()}) {
    if (::mkdir(anchored(folder).c_str(), 0700) != 0 && errno != EEXIST) {
      return fail_errno("cannot make {}", folder.string());
    }
  }
  return open_file(path, O_RDWR | O_CREAT);
}

Result<std::uint64_t> ObjectFiles::size_of(File file) {
  const int fd = TRY(open(file, false));
  struct stat status{};
  if (fd >= 0 && ::fstat(fd, &status) != 0) {
    return fail_errno("cannot find the size of {}", path_of(file).string());
  }
  return status.st_size;
}

Result<std::uint64_t> ObjectFiles::size_of(std::uint64_t object) {
  std::uint64_t size = 0;
  for (const std::uint64_t part : TRY(parts_of(object))) {
    size = std::max(size, part * part_bytes + TRY(size_of(File(object, part))));
  }
  return size;
}

Result<std::optional<std::uint64_t>> ObjectFiles::find_data(std::uint64_t object,
                                                            std::uint64_t offset) {
  while (offset < Objects::size_max) {
    const Extent extent = TRY(locate(object, offset, Objects::size_max));
    if (const int fd = TRY(open(extent.file, false)); fd >= 0) {
      const off_t data = ::lseek(fd, static_cast<off_t>(extent.offset), SEEK_DATA);
      if (data >= 0) return offset + (data - extent.offset);
      if (errno != ENXIO) return fail_errno("cannot read {}", path_of(extent.file).string());
    }
    offset += extent.size;
    const auto parts = TRY(parts_of(object));
    const auto next = std::ranges::lower_bound(parts, offset / part_bytes);
    if (next == parts.end()) break;
    offset = std::max(offset, *next * part_bytes);
  }
  return std::nullopt;
}

Result<std::string> ObjectFiles::read(std::uint64_t object, std::uint64_t offset,
                                      std::size_t size) {
  const Extent extent = TRY(locate(object, offset, offset + size));
  const int fd = TRY(open(extent.file, false));
  std::string bytes;
  if (fd >= 0) bytes = TRY(read_at(fd, extent.offset, extent.size));
  bytes.resize(extent.size);
  if (extent.size < size) bytes += TRY(read(object, offset + extent.size, size - extent.size));
  return bytes;
}

Result<ObjectFiles::Salvaged> ObjectFiles::salvage(std::uint64_t object, std::uint64_t offset,
                                                   std::size_t size) {
  if (auto all = read(object, offset, size); all || !is_damage(all.error())) {
    return Salvaged{.bytes = TRY(std::move(all))};
  }
  Salvaged found;
  for (std::uint32_t block = 0; found.bytes.size() < size; ++block) {
    const std::size_t step = std::min<std::size_t>(io::block_bytes_max, size - found.bytes.size());
    const auto bytes = read(object, offset + found.bytes.size(), step);
    if (!bytes && !is_damage(bytes.error())) return std::unexpected(bytes.error());
    if (!bytes) found.unread.push_back(block);
    found.bytes += bytes ? *bytes : std::string(step, '\0');
  }
  return found;
}

void ObjectFiles::read_ahead(std::uint64_t object, std::uint64_t offset) {
  const Result<Extent> extent = locate(object, offset, offset + 1);
  const int fd = extent ? open(extent->file, false).value_or(-1) : -1;
  if (fd >= 0) posix_fadvise(fd, static_cast<off_t>(extent->offset), 1, POSIX_FADV_WILLNEED);
}

Result<> ObjectFiles::forget_cache(std::uint64_t object) {
  for (const std::uint64_t part : TRY(parts_of(object))) {
    posix_fadvise(TRY(open({object, part}, false)), 0, 0, POSIX_FADV_DONTNEED);
  }
  return {};
}

bool ObjectFiles::has_file_for(const Edit& edit) {
  const auto last = locate(edit.object, edit.end() - 1, edit.end());
  return last && open(last->file, false) != -1;
}

bool ObjectFiles::has_space_for(const Edit& edit) {
  const auto last = locate(edit.object, edit.end() - 1, edit.end());
  struct stat status{};
  return last && ::fstat(open(last->file, false).value_or(-1), &status) == 0 &&
         status.st_blocks * S_BLKSIZE >=
             std::max(status.st_size, static_cast<off_t>(last->offset + 1));
}

Result<> ObjectFiles::note_change(File file) {
  if (!disk_) disk_ = TRY(open_file(folder_.parent_path(), O_RDONLY | O_DIRECTORY));
  unsynced_.insert(file);
  return {};
}

Result<> ObjectFiles::apply(const Edit& edit) {
  Result<> done = edit.is_allocation   ? allocate(edit)
                  : edit.bytes.empty() ? clear(edit)
                                       : write(edit);
  if (done) return {};
  return fail(done.error().code == EDQUOT ? ENOSPC : done.error().code, "{}: {}",
              path_of({edit.object, 0}).string(), done.error().message);
}

Result<> ObjectFiles::write(const Edit& edit) {
  for (std::uint64_t at = edit.offset; at < edit.end();) {
    const Extent extent = TRY(locate(edit.object, at, edit.end()));
    TRY(note_change(extent.file));
    TRY(write_at(TRY(open(extent.file, true)), extent.offset,
                 edit.bytes.substr(at - edit.offset, extent.size)));
    at += extent.size;
  }
  return {};
}

Result<> ObjectFiles::write_sparsely(std::uint64_t object, std::uint64_t offset,
                                     std::string_view bytes) {
  const auto is_hole = [&](std::size_t at) {
    return is_zeros(bytes.substr(at, io::block_bytes_max));
  };
  for (std::size_t start = 0, end = 0; start < bytes.size(); start = end) {
    const bool is_in_hole = is_hole(start);
    while (end < bytes.size() && is_hole(end) == is_in_hole) end += io::block_bytes_max;
    const std::string_view run = bytes.substr(start, end - start);
    TRY(apply({object, offset + start, run.size(), is_in_hole ? "" : run}));
  }
  // Gigabytes that were left to one sync would hold up the node's log.
  const Extent extent = TRY(locate(object, offset, offset + bytes.size()));
  ::sync_file_range(TRY(open(extent.file, false)), static_cast<off_t>(extent.offset),
                    static_cast<off_t>(extent.size), SYNC_FILE_RANGE_WRITE);
  return {};
}

// A disk that lacks the room does without. It goes in steps, since other copies on the same disk
// may be taking as much at the same time.
Result<> ObjectFiles::allocate(const Edit& edit) {
  constexpr std::uint64_t step_bytes_min = 1 << 20;
  for (std::uint64_t at = edit.offset; at < edit.end();) {
    const std::uint64_t room = TRY(allocatable_bytes(folder_.parent_path()));
    if (room < edit.end() - at) break;
    const Extent extent =
        TRY(locate(edit.object, at, std::min(edit.end(), at + std::max(room / 8, step_bytes_min))));
    TRY(note_change(extent.file));
    if (::fallocate(open(extent.file, true).value_or(-1), 0, static_cast<off_t>(extent.offset),
                    static_cast<off_t>(extent.size)) != 0) {
      break;
    }
    at += extent.size;
  }
  return {};
}

Result<> ObjectFiles::clear(const Edit& edit) {
  TRY(clear({{edit.object, 0}, edit.offset, edit.size}, edit.is_truncation()));
  if (edit.end() <= part_bytes) return {};
  for (const std::uint64_t part : TRY(numbers_in(far_folder_of(edit.object)))) {
    const std::uint64_t start = std::max(edit.offset, part * part_bytes);
    const std::uint64_t end = std::min(edit.end(), (part + 1) * part_bytes);
    if (start >= end) continue;
    TRY(clear({{edit.object, part}, start % part_bytes, end - start}, end % part_bytes == 0));
  }
  // This fails unless it is empty.
  if (::rmdir(anchored(far_folder_of(edit.object)).c_str()) == 0) are_names_synced_ = false;
  return {};
}

Result<> ObjectFiles::clear(const Extent& extent, bool is_truncation) {
  TRY(note_change(extent.file));
  if (is_truncation && extent.offset == 0) {
    open_.erase(extent.file);
    are_names_synced_ = false;
    if (::unlink(anchored(path_of(extent.file)).c_str()) == 0 || errno == ENOENT) return {};
    return fail_errno("cannot remove it");
  }
  const int fd = TRY(open(extent.file, false));
  if (fd < 0) return {};
  const auto size = static_cast<off_t>(TRY(size_of(extent.file)));
  const off_t start = std::min(static_cast<off_t>(extent.offset), size);
  const off_t end = std::min(static_cast<off_t>(extent.offset + extent.size), size);
  // A file of format 1 may have space allocated beyond its end, which only this frees.
  if (is_truncation)
    return ::ftruncate(fd, start) == 0 ? Result<>() : fail_errno("cannot truncate it");
  if (start == end) return {};
  // A lone block is cleared just before it is written, and should keep its space. Its zeros are
  // written all the same, since after a failed write-back only the kernel's cache has them.
  const auto reads_as_zeros = [&] {
    const auto bytes = read_at(fd, start, end - start);
    return bytes && is_zeros(*bytes);
  };
  if (extent.size <= io::block_bytes_max && reads_as_zeros()) {
    const off_t data = ::lseek(fd, start, SEEK_DATA);
    if (data >= end || (data < 0 && errno == ENXIO)) return {};
    return write_at(fd, start, std::string(end - start, '\0'));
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

Result<std::pair<std::vector<std::uint64_t>, bool>> ObjectFiles::find_readable() {
  const auto objects = numbers_in(folder_, far_suffix);
  if (!objects && !is_damage(objects.error())) return std::unexpected(objects.error());
  std::vector<std::uint64_t> readable;
  for (const std::uint64_t object : objects.value_or(std::vector<std::uint64_t>())) {
    const auto size = size_of(object);
    if (!size && !is_damage(size.error())) return std::unexpected(size.error());
    if (size) readable.push_back(object);
  }
  return std::pair(readable, objects == readable);
}

// A file whose inode is damaged cannot be removed or replaced. So the others move to a new folder.
// They are examined again for that, since the failure may have passed.
Result<> ObjectFiles::drop_unreadable() {
  if (TRY(find_readable()).second) return {};
  open_.clear();
  open_folder_ = {};
  are_names_synced_ = false;
  ObjectFiles aside(folder_.parent_path(), access_);
  aside.folder_.replace_filename(fmt::format("{}{}", dropped_prefix, to_hex(random_bytes(4))));
  if (::rename(anchored(folder_).c_str(), anchored(aside.folder_).c_str()) != 0) {
    return fail_errno("cannot move {} aside", folder_.string());
  }
  TRY(make_folders(folder_));
  const auto [readable, is_all] = TRY(aside.find_readable());
  for (const std::uint64_t object : readable) {
    // One that stays behind is dropped too.
    for (const Path& path : {path_of({object, 0}), far_folder_of(object)}) {
      std::ignore =
          ::rename(anchored(aside.folder_ / path.filename()).c_str(), anchored(path).c_str());
    }
  }
  return {};
}

void ObjectFiles::remove_dropped() const {
  const Path parent = folder_.parent_path();
  for (const std::string& name : list_folder(parent).value_or(std::vector<std::string>())) {
    if (name.starts_with(dropped_prefix)) std::ignore = remove_tree(parent / name);
  }
}

ObjectFiles ObjectFiles::split_off_unsynced() {
  ObjectFiles other = std::exchange(*this, ObjectFiles(folder_.parent_path(), access_));
  are_names_synced_ = other.are_names_synced_ || !other.unsynced_.empty();
  return other;
}

Result<> ObjectFiles::sync() {
  if (unsynced_.empty()) return {};
  Result<> synced;
  if (unsynced_.size() <= single_syncs_max) {
    synced = sync_singly();
  } else if (::syncfs(disk_.get()) != 0) {
    synced = fail_errno("cannot sync {}", folder_.string());
  }
  // Whatever the cause, a later sync may succeed without these edits. So none may be tried.
  if (!synced) return fail(EIO, "{}", synced.error().message);
  unsynced_.clear();
  are_names_synced_ = true;
  disk_ = {};
  open_folder_ = {};
  return {};
}

Result<> ObjectFiles::sync_singly() {
  std::vector<int> files;
  std::set<Path> folders;
  if (!are_names_synced_) folders = {folder_, folder_.parent_path()};
  for (const File& file : unsynced_) {
    if (const int fd = TRY(open(file, false)); fd >= 0) files.push_back(fd);
    if (file.second > 0) folders.insert(far_folder_of(file.first));
  }
  errno = sync_files(files);
  if (errno != 0) return fail_errno("cannot sync {}", folder_.string());
  for (const Path& folder : folders) {
    if (Result<> synced = sync_folder(folder); !synced && synced.error().code != ENOENT)
      return synced;
  }
  return {};
}

}  // namespace perdure::kit::sqlite
