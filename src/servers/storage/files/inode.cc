#include "servers/storage/files/inode.h"

#include <dirent.h>
#include <fcntl.h>
#include <linux/magic.h>
#include <linux/openat2.h>
#include <sys/sendfile.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>
#include <sys/vfs.h>
#include <sys/xattr.h>

#include <algorithm>
#include <array>
#include <climits>

#include "base/background.h"
#include "base/hash.h"
#include "base/id.h"
#include "servers/storage/files/sound_reads.h"
#include "servers/storage/operations/rules.h"

namespace perdure::servers::storage {
namespace {

// Newer than Debian 12's headers.
/// STATX_MNT_ID_UNIQUE, from Linux 6.8: a mount's number that is not reused until the next boot.
constexpr unsigned unique_mount_id = 0x4000;
/// AT_HANDLE_FID, from Linux 6.5: a handle that only identifies, which any file system can give.
constexpr int identifying_handle = 0x200;

constexpr std::int64_t second_ns = 1'000'000'000;

timespec to_timespec(std::int64_t ns) {
  if (ns == INT64_MIN) return {.tv_sec = 0, .tv_nsec = UTIME_OMIT};
  const std::int64_t rest = ns % second_ns;
  return rest < 0 ? timespec{ns / second_ns - 1, rest + second_ns} : timespec{ns / second_ns, rest};
}

Result<Status> status_of(int fd) {
  Status status{};
  const unsigned wanted = STATX_BASIC_STATS | STATX_BTIME | STATX_MNT_ID | unique_mount_id;
  TRY(noted(checked(::statx(fd, "", AT_EMPTY_PATH | AT_SYMLINK_NOFOLLOW, wanted, &status))));
  return status;
}

Result<std::string> read_link_at(int folder, const std::string& name) {
  std::array<char, PATH_MAX> text;
  const ssize_t size = ::readlinkat(folder, name.c_str(), text.data(), text.size());
  TRY(noted(checked(size)));
  return std::string(text.data(), size);
}

/// ENOENT if it has been removed, or is a mount point.
Result<std::string> name_in(const Inode& parent, const Inode& folder) {
  const std::vector<FolderEntry> entries = TRY(parent.entries());
  for (const FolderEntry& entry : entries) {
    if (entry.inode != folder.first_status().stx_ino) continue;
    if (const auto found = parent.child(entry.name); found && found->is(folder)) return entry.name;
  }
  return fail(ENOENT);
}

/// For a folder whose path is longer than PATH_MAX.
Result<std::string> path_by_parents(Inode folder) {
  constexpr int listings_max = 128;
  std::string below;
  for (int count = 0; count < listings_max; ++count) {
    const Inode parent = TRY(Inode::at(folder.alias() + "/.."));
    below.insert(0, "/" + TRY(name_in(parent, folder)));
    if (const auto above = read_link_at(AT_FDCWD, parent.alias())) return *above + below;
    folder = parent;
  }
  return fail(ENAMETOOLONG);
}

/// The file system's own name for the inode, which includes its generation.
std::string handle_of(int fd) {
  alignas(file_handle) std::array<char, sizeof(file_handle) + MAX_HANDLE_SZ> room{};
  auto* handle = reinterpret_cast<file_handle*>(room.data());
  int mount = 0;
  for (const int flags : {AT_EMPTY_PATH | identifying_handle, AT_EMPTY_PATH}) {
    handle->handle_bytes = MAX_HANDLE_SZ;
    if (::name_to_handle_at(fd, "", handle, &mount, flags) == 0) {
      return {room.data() + sizeof(file_handle), handle->handle_bytes};
    }
  }
  return {};
}

}  // namespace

std::int64_t to_ns(const statx_timestamp& time) {
  constexpr std::int64_t seconds_max = INT64_MAX / second_ns - 1;
  return std::clamp<std::int64_t>(time.tv_sec, -seconds_max, seconds_max) * second_ns +
         time.tv_nsec;
}

Result<Inode> Inode::at(const Path& path) { return of(TRY(noted(open_file(path, O_PATH)))); }

Result<Inode> Inode::of(Fd descriptor) {
  const Status status = TRY(status_of(descriptor.get()));
  auto state = std::make_shared<State>();
  state->anchor = std::move(descriptor);
  state->first = status;
  state->key = {makedev(status.stx_dev_major, status.stx_dev_minor), status.stx_ino};
  return Inode(std::move(state));
}

Result<Inode> Inode::child(const std::string& name) const {
  open_how how{.flags = O_PATH | O_NOFOLLOW | O_CLOEXEC,
               .resolve = RESOLVE_BENEATH | RESOLVE_NO_SYMLINKS};
  const long fd = ::syscall(SYS_openat2, anchor(), name.c_str(), &how, sizeof how);
  TRY(noted(checked(fd)));
  return of(Fd(static_cast<int>(fd)));
}

Result<Inode> Inode::child_despite_mode(const std::string& name) const {
  return with_lent_rights(*this, S_IXUSR, [&] { return child(name); });
}

bool Inode::is_at(const Inode& folder, const std::string& path) const {
  struct stat status{};
  return ::fstatat(folder.anchor(), path.c_str(), &status, AT_SYMLINK_NOFOLLOW) == 0 &&
         status.st_dev == device() && status.st_ino == number();
}

std::string Inode::alias() const { return fmt::format("/proc/self/fd/{}", anchor()); }

Result<std::string> Inode::real_path() const {
  Result<std::string> told = read_link_at(AT_FDCWD, alias());
  if (!told && told.error().code == ENAMETOOLONG && is_folder()) return path_by_parents(*this);
  std::string path = TRY(std::move(told));
  if (path.ends_with(" (deleted)")) {
    // That is how the kernel marks a removed name, but it may also be the name.
    const auto namesake = at(path);
    if (!namesake || !is(*namesake)) return fail(ENOENT);
  }
  return path;
}

Result<bool> Inode::read_attribute(const std::string& name, std::span<std::byte> value) const {
  const ssize_t size = ::getxattr(alias().c_str(), name.c_str(), value.data(), value.size());
  if (const Result<> read = noted(checked(size)); !read && is_fault(read.error()))
    return fail(read.error().code, "cannot read the attribute {}: {}", name, read.error().message);
  return size == std::ssize(value);
}

Result<Status> Inode::status() const { return status_of(anchor()); }

Result<std::string> Inode::peek(std::int64_t offset, std::size_t count) const {
  const int file = TRY(reader());
  const bool is_quiet = ::fcntl(file, F_SETFL, O_NONBLOCK | O_NOATIME) == 0;
  Result<std::string> bytes = read_at(file, offset, count);
  if (is_quiet) ::fcntl(file, F_SETFL, O_NONBLOCK);
  return bytes;
}

std::uint64_t Inode::digest(std::int64_t sample_bytes) const {
  const std::int64_t last = std::max<std::int64_t>(stamp().size - sample_bytes, 0);
  return hash64(peek(last, sample_bytes).value_or(""), hash64(peek(0, sample_bytes).value_or("")));
}

const std::string& Inode::identity() const {
  if (state_->identity.empty()) {
    // An overlay gives a file a new birth time when it is first changed.
    struct statfs system{};
    const bool overlay =
        ::fstatfs(anchor(), &system) == 0 && system.f_type == OVERLAYFS_SUPER_MAGIC;
    const statx_timestamp birth = overlay ? statx_timestamp{} : state_->first.stx_btime;
    state_->identity = fmt::format("{}:{}.{}:{}", state_->key.second, birth.tv_sec, birth.tv_nsec,
                                   to_hex(handle_of(anchor())));
  }
  return state_->identity;
}

std::uint64_t Inode::cache_epoch() const {
  // Where a mount's number may be reused, each run of the server is an epoch of its own.
  static const std::uint64_t boot = [&] {
    const auto id = read_file("/proc/sys/kernel/random/boot_id");
    const bool unique = (state_->first.stx_mask & unique_mount_id) != 0;
    return hash64(id && unique ? *id : random_bytes(8));
  }();
  return hash64(state_->first.stx_mnt_id, boot);
}

Result<Fd> Inode::reopen(int flags) const {
  if (!is_file() && !is_folder()) return fail(ENXIO);
  return with_lent_rights(*this, S_IRUSR | S_IWUSR, [&]() -> Result<Fd> {
    // O_NONBLOCK: another program's file lease must not stall the server.
    Fd opened(::open(alias().c_str(), flags | O_NONBLOCK | O_CLOEXEC));
    if (opened) return opened;
    const Result<Fd> failure = fail(errno);
    if ((flags & O_ACCMODE) == O_RDONLY) note_failed_read(failure.error());
    return std::unexpected(failure.error());
  });
}

Result<int> Inode::reader() const {
  if (!state_->reader) state_->reader = TRY(reopen(O_RDONLY));
  return state_->reader.get();
}

Result<int> Inode::writer() const {
  if (!state_->writer) state_->writer = TRY(reopen(O_WRONLY));
  return state_->writer.get();
}

Fd Inode::reopen_for_sync() const {
  Result<Fd> opened = reopen(O_RDONLY);
  return opened ? std::move(*opened) : reopen(O_WRONLY).value_or(Fd());
}

Result<> Inode::sync() const { return sync_descriptor(reopen_for_sync().get()); }

std::optional<std::int64_t> Inode::clock_ns() const {
  const Fd probe(::openat(anchor(), ".", O_TMPFILE | O_WRONLY | O_CLOEXEC, 0600));
  const auto status = status_of(probe.get());
  return status ? std::optional(to_ns(status->stx_mtime)) : std::nullopt;
}

Result<> Inode::set_times(std::int64_t accessed_ns, std::int64_t modified_ns) const {
  const std::array times{to_timespec(accessed_ns), to_timespec(modified_ns)};
  return checked(::utimensat(anchor(), "", times.data(), AT_EMPTY_PATH));
}

Result<std::string> Inode::link_target() const { return read_link_at(anchor(), ""); }

Result<std::vector<FolderEntry>> Inode::entries(std::size_t count_max) const {
  std::vector<FolderEntry> found;
  TRY(read_folder(TRY(reopen(O_RDONLY | O_DIRECTORY)),
                  [&](std::string_view name, std::uint64_t inode, unsigned char /*type*/) {
                    found.push_back({std::string(name), inode});
                    return found.size() < count_max;
                  }));
  return found;
}

bool was_modified_since_birth(const Inode& inode) {
  const Status& status = inode.first_status();
  return status.stx_btime.tv_sec != 0 && to_ns(status.stx_mtime) >= to_ns(status.stx_btime);
}

// The last close of a file with no name frees its blocks and its cache, which takes long. Where
// room is short, the next call may need it.
Inode::State::~State() {
  constexpr std::uint64_t quick_bytes_max = 4 << 20;
  constexpr std::uint64_t ample_bytes = 1 << 30;
  if (!S_ISREG(first.stx_mode) || (!reader && !writer && first.stx_size <= quick_bytes_max)) return;
  const Status status = status_of(anchor.get()).value_or(Status{});
  struct statfs system{};
  if (status.stx_nlink > 0 || status.stx_blocks * S_BLKSIZE <= quick_bytes_max ||
      ::fstatfs(anchor.get(), &system) != 0 || system.f_bavail * system.f_bsize < ample_bytes) {
    return;
  }
  reader = {};
  writer = {};
  destroy_in_background(std::move(anchor));
}

Result<> read_folder(const Fd& folder, const EntryVisitor& visit) {
  alignas(dirent64) std::array<char, 32768> batch;
  for (;;) {
    const ssize_t size = ::getdents64(folder.get(), batch.data(), batch.size());
    if (size == 0 || (size < 0 && errno == ENOENT)) return {};
    TRY(noted(checked(size)));
    for (ssize_t at = 0; at < size;) {
      const auto* entry = reinterpret_cast<const dirent64*>(batch.data() + at);
      const std::string_view name = entry->d_name;
      if (name != "." && name != ".." && !visit(name, entry->d_ino, entry->d_type)) return {};
      at += entry->d_reclen;
    }
  }
}

Result<> sync_descriptor(int descriptor) {
  if (descriptor < 0) {
    ::sync();
  } else if (::fsync(descriptor) != 0 && errno != EINVAL) {
    return fail(EIO, "cannot sync a file: {}", std::generic_category().message(errno));
  }
  return {};
}

Result<> sync_file_system(int descriptor) {
  if (descriptor < 0) return sync_descriptor(descriptor);
  if (::syncfs(descriptor) == 0) return {};
  return fail(EIO, "cannot sync a file system: {}", std::generic_category().message(errno));
}

Result<> copy_range(int source, int copy, std::int64_t from, std::int64_t to) {
  TRY(checked(::lseek(copy, from, SEEK_SET)));
  for (ssize_t moved = 1; moved > 0 && from < to;) {
    moved = ::sendfile(copy, source, &from, std::min<std::int64_t>(to - from, 1 << 30));
    TRY(checked(moved));
  }
  return {};
}

}  // namespace perdure::servers::storage
