// Changing a file's mode, owner, times and size, and the extended attributes that none has.
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <utime.h>

#include <algorithm>
#include <array>

#include "kernel/limits.h"
#include "kernel/syscalls/files/arguments.h"
#include "kernel/syscalls/files/calls.h"
#include "outside/quirks.h"

namespace perdure::kernel {
namespace {

using files::Change;
using files::FileRef;
using Times = std::array<timespec, 2>;

constexpr Times times_now{{{0, UTIME_NOW}, {0, UTIME_NOW}}};

Reply reply_to(const Syscall& call, const Change& change, const Result<>& changed) {
  return changed ? Reply(0) : refusal_of_mode(call, changed.error(), change.mode.value_or(0));
}

Reply change_path(Syscall& call, int folder, Address address, int flags, const Change& change) {
  const PathArgument path = TRY(read_path(call, folder, address, flags));
  return reply_to(call, change, call.vfs().change(call.caller(), path.at(), change));
}

Reply change_file(Syscall& call, int descriptor, const Change& change) {
  return reply_to(call, change,
                  TRY(opened_file(call, descriptor))->change(call.caller().memo, change));
}

Reply sys_fchmodat(Syscall& call, int folder, Address path, std::uint32_t mode) {
  return change_path(call, folder, path, 0, {.mode = mode & ALLPERMS});
}

Reply sys_chmod(Syscall& call, Address path, std::uint32_t mode) {
  return sys_fchmodat(call, AT_FDCWD, path, mode);
}

Reply sys_fchmod(Syscall& call, int descriptor, std::uint32_t mode) {
  return change_file(call, descriptor, {.mode = mode & ALLPERMS});
}

/// A process has one user and one group, so the only change of owner that it may make is none.
Reply keep_owner(Syscall& call, const files::Status& status, uid_t uid, gid_t gid) {
  const outside::Spec& spec = call.vfs().spec();
  const bool same_user = uid == static_cast<uid_t>(-1) || uid == status.uid.value_or(spec.uid());
  const bool same_group = gid == static_cast<gid_t>(-1) || gid == status.gid.value_or(spec.gid());
  return same_user && same_group ? Reply(0) : call.refuse("change of a file's owner", EPERM);
}

Reply sys_fchownat(Syscall& call, int folder, Address address, uid_t uid, gid_t gid, int flags) {
  const PathArgument path = TRY(read_path(call, folder, address, flags));
  return keep_owner(call, TRY(call.vfs().stat(call.caller(), path.at())), uid, gid);
}

Reply sys_chown(Syscall& call, Address path, uid_t uid, gid_t gid) {
  return sys_fchownat(call, AT_FDCWD, path, uid, gid, 0);
}

Reply sys_lchown(Syscall& call, Address path, uid_t uid, gid_t gid) {
  return sys_fchownat(call, AT_FDCWD, path, uid, gid, AT_SYMLINK_NOFOLLOW);
}

Reply sys_fchown(Syscall& call, int descriptor, uid_t uid, gid_t gid) {
  return keep_owner(call, TRY(TRY(opened_file(call, descriptor))->stat(call.caller().memo)), uid,
                    gid);
}

/// Times beyond 292 years from 1970 are clamped, as on any file system with a limited range.
Result<std::optional<Duration>> time_to_set(Syscall& call, const timespec& time) {
  if (time.tv_nsec == UTIME_OMIT) return std::nullopt;
  if (time.tv_nsec == UTIME_NOW) {
    files::Memo& memo = call.caller().memo;
    const files::Key key("now");
    if (memo.note(key) == nullptr && !call.has(quirk::stale_file_times))
      call.outside().time.read_clocks();
    return Duration(memo.first(key, call.outside().time.last_clocks().wall.count()));
  }
  if (time.tv_nsec < 0 || time.tv_nsec >= std::nano::den) return fail(EINVAL);
  constexpr std::int64_t seconds_max = INT64_MAX / std::nano::den - 1;
  return std::chrono::seconds(std::clamp(time.tv_sec, -seconds_max, seconds_max)) +
         Duration(time.tv_nsec);
}

Reply set_times(Syscall& call, int folder, Address path, const Times& times, int flags) {
  const auto accessed = TRY(time_to_set(call, times[0]));
  const auto modified = TRY(time_to_set(call, times[1]));
  if (!accessed && !modified) return 0;
  const bool is_now = std::ranges::all_of(times, [&](const timespec& time) {
    return time.tv_nsec == UTIME_NOW ||
           (time.tv_nsec == UTIME_OMIT && !call.has(quirk::touches_by_own_clock));
  });
  const Change change{.accessed = accessed,
                      .modified = modified,
                      .is_touch = is_now && !call.has(quirk::stale_file_times)};
  if (path != 0 || folder == AT_FDCWD) return change_path(call, folder, path, flags, change);
  if (flags != 0 && !call.has(quirk::unchecked_arguments)) return fail(EINVAL);
  return change_file(call, folder, change);
}

Reply sys_utimensat(Syscall& call, int folder, Address path, Address times, int flags) {
  return set_times(call, folder, path, times == 0 ? times_now : TRY(call.read<Times>(times)),
                   flags);
}

Reply sys_futimesat(Syscall& call, int folder, Address path, Address address) {
  if (address == 0) return set_times(call, folder, path, times_now, 0);
  const auto given = TRY(call.read<std::array<timeval, 2>>(address));
  Times times{};
  for (std::size_t i = 0; i < times.size(); ++i) {
    if (given[i].tv_usec < 0 || given[i].tv_usec >= std::micro::den) return fail(EINVAL);
    times[i] = {given[i].tv_sec, given[i].tv_usec * 1000};
  }
  return set_times(call, folder, path, times, 0);
}

Reply sys_utimes(Syscall& call, Address path, Address times) {
  return sys_futimesat(call, AT_FDCWD, path, times);
}

Reply sys_utime(Syscall& call, Address path, Address address) {
  if (address == 0) return sys_utimes(call, path, 0);
  const auto given = TRY(call.read<utimbuf>(address));
  return set_times(call, AT_FDCWD, path, {{{given.actime, 0}, {given.modtime, 0}}}, 0);
}

Reply sys_truncate(Syscall& call, Address path, std::int64_t size) {
  if (size < 0) return fail(EINVAL);
  TRY(check_file_limit(call, size, [&]() -> Result<files::Status> {
    return call.vfs().stat(call.caller(), {TRY(call.read_string(path, PATH_MAX))});
  }));
  return change_path(call, AT_FDCWD, path, 0, {.size = size});
}

Reply sys_ftruncate(Syscall& call, int descriptor, std::int64_t size) {
  if (size < 0 || !TRY(opened_file(call, descriptor))->writable()) return fail(EINVAL);
  const FileRef file = TRY(opened_file(call, descriptor));
  TRY(check_file_limit(call, size, [&] { return file->stat(call.thread().memo); }));
  return change_file(call, descriptor, {.size = size});
}

Reply sys_fallocate(Syscall& call, int descriptor, int mode, std::int64_t offset,
                    std::int64_t size) {
  const FileRef file = TRY(opened_file(call, descriptor));
  if (offset < 0 || size <= 0) return fail(EINVAL);
  if (!file->writable()) return fail(EBADF);
  if (!file->seekable()) return fail(ESPIPE);
  if (file->mapping().kind != files::Mapping::Kind::copy) return fail(ENODEV);
  const bool punches =
      mode == (FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE) && !call.has(quirk::no_holes);
  if (mode != 0 && !punches)
    return call.unsupported(fmt::format("fallocate with flags {:#x}", mode), EOPNOTSUPP);
  if ((file->flags() & O_APPEND) != 0 && call.has(quirk::fewer_options)) return fail(EOPNOTSUPP);
  if (offset > INT64_MAX - size) return fail(EFBIG);

  files::Memo& memo = call.caller().memo;
  if (punches) return zero_or_error(file->punch_hole(memo, offset, size));
  const std::uint64_t end = offset + size;
  TRY(check_file_limit(call, end, [&] { return file->stat(memo); }));
  if (!call.has(quirk::fewer_options)) return zero_or_error(file->allocate(memo, offset, size));
  if (TRY(file->stat(memo)).size < end) TRY(file->write(memo, std::string(1, '\0'), end - 1));
  return 0;
}

Reply refuse_attribute_of_file(Syscall& call, int descriptor) {
  TRY(opened_file(call, descriptor));
  return call.refuse("extended attributes of an open file", ENOTSUP);
}

void refuse_extended_attributes(Table& table) {
  const std::initializer_list<std::pair<std::uint64_t, std::string_view>> of_paths{
      {SYS_getxattr, "getxattr"},       {SYS_lgetxattr, "lgetxattr"},
      {SYS_setxattr, "setxattr"},       {SYS_lsetxattr, "lsetxattr"},
      {SYS_listxattr, "listxattr"},     {SYS_llistxattr, "llistxattr"},
      {SYS_removexattr, "removexattr"}, {SYS_lremovexattr, "lremovexattr"}};
  for (const auto& [number, name] : of_paths) table.add_constant(number, name, -ENOTSUP);
  table.add(SYS_fgetxattr, "fgetxattr", refuse_attribute_of_file);
  table.add(SYS_fsetxattr, "fsetxattr", refuse_attribute_of_file);
  table.add(SYS_flistxattr, "flistxattr", refuse_attribute_of_file);
  table.add(SYS_fremovexattr, "fremovexattr", refuse_attribute_of_file);
}

}  // namespace

void add_file_attribute_calls(Table& table) {
  table.add(SYS_chmod, "chmod", sys_chmod);
  table.add(SYS_fchmod, "fchmod", sys_fchmod);
  table.add(SYS_fchmodat, "fchmodat", sys_fchmodat);
  table.add(SYS_chown, "chown", sys_chown);
  table.add(SYS_lchown, "lchown", sys_lchown);
  table.add(SYS_fchown, "fchown", sys_fchown);
  table.add(SYS_fchownat, "fchownat", sys_fchownat);
  table.add(SYS_utime, "utime", sys_utime);
  table.add(SYS_utimes, "utimes", sys_utimes);
  table.add(SYS_futimesat, "futimesat", sys_futimesat);
  table.add(SYS_utimensat, "utimensat", sys_utimensat);
  table.add(SYS_truncate, "truncate", sys_truncate);
  table.add(SYS_ftruncate, "ftruncate", sys_ftruncate);
  table.add(SYS_fallocate, "fallocate", sys_fallocate);
  refuse_extended_attributes(table);
}

}  // namespace perdure::kernel
