// Looking at files and folders: stat, statfs, access, readlink and getdents.
#include <dirent.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <climits>
#include <cstring>

#include "files/tree/named_file.h"
#include "kernel/syscalls/files/arguments.h"
#include "kernel/syscalls/files/buffers.h"
#include "kernel/syscalls/files/calls.h"
#include "outside/quirks.h"

namespace perdure::kernel {
namespace {

using files::Status;

constexpr std::uint64_t block_bytes = 4096;
/// Tells the C library that f_flags is filled in.
constexpr int statfs_flags_valid = 0x20;

timespec to_timespec(Duration time) {
  const auto seconds = std::chrono::floor<std::chrono::seconds>(time);
  const Duration rest = time % 1s;
  return {seconds.count(), (rest < 0s ? rest + 1s : rest).count()};
}

statx_timestamp to_timestamp(Duration time) {
  const timespec parts = to_timespec(time);
  return {.tv_sec = parts.tv_sec, .tv_nsec = static_cast<std::uint32_t>(parts.tv_nsec)};
}

/// No file shows holes, since programs would skip what they took for one.
std::uint64_t sectors_of(const Status& status) {
  return (status.size + block_bytes - 1) / block_bytes * (block_bytes / 512);
}

Reply write_stat(Syscall& call, Address address, const Status& status) {
  const outside::Spec& spec = call.vfs().spec();
  struct stat out{};
  out.st_dev = status.device;
  out.st_ino = status.inode;
  out.st_mode = status.mode;
  out.st_nlink = status.links;
  out.st_uid = status.uid.value_or(spec.uid());
  out.st_gid = status.gid.value_or(spec.gid());
  out.st_rdev = status.special_device;
  out.st_size = static_cast<off_t>(status.size);
  out.st_blksize = status.block_size;
  out.st_blocks = static_cast<blkcnt_t>(sectors_of(status));
  out.st_atim = to_timespec(status.accessed);
  out.st_mtim = to_timespec(status.modified);
  out.st_ctim = to_timespec(status.changed);
  return zero_or_error(call.write(address, out));
}

Result<Status> stat_path(Syscall& call, int folder, Address address, int flags) {
  const PathArgument path = TRY(read_path(call, folder, address, flags & ~AT_NO_AUTOMOUNT));
  if (path.file) return path.file->stat(call.caller().memo);
  return call.vfs().stat(call.caller(), path.at());
}

Reply sys_newfstatat(Syscall& call, int folder, Address path, Address out, int flags) {
  return write_stat(call, out, TRY(stat_path(call, folder, path, flags)));
}

Reply sys_fstat(Syscall& call, int descriptor, Address out) {
  const files::Caller caller = call.caller();
  return write_stat(call, out, TRY(TRY(caller.file(descriptor))->stat(caller.memo)));
}

Reply sys_statx(Syscall& call, int folder, Address path, int flags, unsigned mask,
                Address address) {
  if (!call.has(quirk::unchecked_arguments) &&
      ((mask & STATX__RESERVED) != 0 || (flags & AT_STATX_SYNC_TYPE) == AT_STATX_SYNC_TYPE)) {
    return fail(EINVAL);
  }
  const Status status = TRY(stat_path(call, folder, path, flags & ~AT_STATX_SYNC_TYPE));
  const outside::Spec& spec = call.vfs().spec();
  struct statx out{};
  out.stx_mask = STATX_BASIC_STATS;
  out.stx_dev_major = major(status.device);
  out.stx_dev_minor = minor(status.device);
  out.stx_ino = status.inode;
  out.stx_mode = status.mode;
  out.stx_nlink = status.links;
  out.stx_uid = status.uid.value_or(spec.uid());
  out.stx_gid = status.gid.value_or(spec.gid());
  out.stx_rdev_major = major(status.special_device);
  out.stx_rdev_minor = minor(status.special_device);
  out.stx_size = status.size;
  out.stx_blksize = status.block_size;
  out.stx_blocks = sectors_of(status);
  out.stx_atime = to_timestamp(status.accessed);
  out.stx_mtime = to_timestamp(status.modified);
  out.stx_ctime = to_timestamp(status.changed);
  return zero_or_error(call.write(address, out));
}

Reply write_statfs(Syscall& call, Address address, const files::Space& space) {
  struct statfs out{};
  out.f_type = static_cast<std::int64_t>(space.magic);
  out.f_bsize = out.f_frsize = block_bytes;
  out.f_blocks = space.bytes / block_bytes;
  out.f_bfree = out.f_bavail = space.bytes_free / block_bytes;
  out.f_namelen = NAME_MAX;
  out.f_flags = statfs_flags_valid | (space.read_only ? ST_RDONLY : 0);
  return zero_or_error(call.write(address, out));
}

Reply sys_statfs(Syscall& call, Address address, Address out) {
  const PathArgument path = TRY(read_path(call, AT_FDCWD, address));
  return write_statfs(call, out, TRY(call.vfs().space(call.caller(), path.at())));
}

Reply sys_fstatfs(Syscall& call, int descriptor, Address out) {
  const files::FileRef file = TRY(call.caller().file(descriptor));
  return write_statfs(call, out, TRY(call.vfs().space(call.caller(), *file)));
}

Reply sys_faccessat2(Syscall& call, int folder, Address address, int mode, int flags) {
  if ((mode & ~(R_OK | W_OK | X_OK)) != 0) return fail(EINVAL);
  const PathArgument path = TRY(read_path(call, folder, address, flags & ~AT_EACCESS));
  return zero_or_error(call.vfs().access(call.caller(), path.at(), mode));
}

Reply sys_readlinkat(Syscall& call, int folder, Address address, Address buffer, int size) {
  if (size <= 0) return fail(EINVAL);
  const PathArgument path = TRY(read_path(call, folder, address));
  files::PathAt at = path.at();
  at.may_be_empty = !call.has(quirk::fewer_options);
  const Result<std::string> whole = call.vfs().read_link(call.caller(), at);
  if (!whole && path.text.empty() &&
      (whole.error().code == EINVAL || whole.error().code == ENOTDIR)) {
    return fail(ENOENT);
  }
  const std::string target = TRY(whole).substr(0, size);
  TRY(call.write_bytes(buffer, target));
  return target.size();
}

std::size_t record_size(const host::Entry& entry) {
  return (offsetof(dirent64, d_name) + entry.name.size() + 1 + 7) / 8 * 8;
}

/// `next` is the cursor after this entry.
void append_record(std::string& records, const host::Entry& entry, std::uint64_t next) {
  const std::size_t start = records.size();
  const dirent64 head{.d_ino = entry.inode,
                      .d_off = static_cast<off_t>(next),
                      .d_reclen = static_cast<unsigned short>(record_size(entry)),
                      .d_type = entry.type};
  records.append(reinterpret_cast<const char*>(&head), offsetof(dirent64, d_name));
  records.append(entry.name);
  records.resize(start + head.d_reclen);
}

/// Blocks only before it has taken an entry: after that, it gives what it has.
Reply sys_getdents64(Syscall& call, int descriptor, Address buffer, unsigned size) {
  const files::FileRef file = TRY(opened_file(call, descriptor));
  auto* folder = dynamic_cast<files::NamedFile*>(file.get());
  if (folder == nullptr) return fail(ENOTDIR);

  files::Memo& memo = call.caller().memo;
  const host::Entry* entry = TRY(folder->peek_entry(memo));
  if (entry != nullptr && record_size(*entry) > size) return fail(EINVAL);
  if (entry != nullptr) size = TRY(writable_bytes(call, buffer, size, record_size(*entry)));
  std::string records;
  for (; entry != nullptr && records.size() + record_size(*entry) <= size;
       entry = folder->entry_at_hand()) {
    const host::Entry taken = *entry;
    append_record(records, taken, folder->skip_entry());
  }
  TRY(call.write_bytes(buffer, records));
  return records.size();
}

// The older forms.

Reply sys_stat(Syscall& call, Address path, Address out) {
  return sys_newfstatat(call, AT_FDCWD, path, out, 0);
}
Reply sys_lstat(Syscall& call, Address path, Address out) {
  return sys_newfstatat(call, AT_FDCWD, path, out, AT_SYMLINK_NOFOLLOW);
}
Reply sys_faccessat(Syscall& call, int folder, Address path, int mode) {
  return sys_faccessat2(call, folder, path, mode, 0);
}
Reply sys_access(Syscall& call, Address path, int mode) {
  return sys_faccessat(call, AT_FDCWD, path, mode);
}
Reply sys_readlink(Syscall& call, Address path, Address buffer, int size) {
  return sys_readlinkat(call, AT_FDCWD, path, buffer, size);
}

}  // namespace

void add_file_status_calls(Table& table) {
  table.add(SYS_stat, "stat", sys_stat);
  table.add(SYS_lstat, "lstat", sys_lstat);
  table.add(SYS_fstat, "fstat", sys_fstat);
  table.add(SYS_newfstatat, "newfstatat", sys_newfstatat);
  table.add(SYS_statx, "statx", sys_statx);
  table.add(SYS_statfs, "statfs", sys_statfs);
  table.add(SYS_fstatfs, "fstatfs", sys_fstatfs);
  table.add(SYS_access, "access", sys_access);
  table.add(SYS_faccessat, "faccessat", sys_faccessat);
  table.add(SYS_faccessat2, "faccessat2", sys_faccessat2);
  table.add(SYS_readlink, "readlink", sys_readlink);
  table.add(SYS_readlinkat, "readlinkat", sys_readlinkat);
  table.add(SYS_getdents64, "getdents64", sys_getdents64);
}

}  // namespace perdure::kernel
