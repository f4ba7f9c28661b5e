// What is done to a descriptor or its open file: close, dup, seek, sync, fcntl, ioctl and locks.
#include <linux/close_range.h>
#include <sys/file.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <algorithm>
#include <climits>

#include "kernel/objects/pipe.h"
#include "kernel/syscalls/files/arguments.h"
#include "kernel/syscalls/files/calls.h"

namespace perdure::kernel {
namespace {

using files::DescriptorTable;
using files::File;
using files::FileRef;

/// The C library defines O_LARGEFILE as 0 on x86-64, but the kernel reports this.
constexpr int large_file_flag = 0100000;
constexpr std::size_t memfd_name_max = 250;

/// As in Linux, the number is free at once, whatever the flush then waits for or finds.
Reply sys_close(Syscall& call, int descriptor) {
  const files::Caller caller = call.caller();
  const files::Key key("closing");
  if (!caller.memo.held(key)) caller.memo.hold(key, TRY(caller.descriptors.remove(descriptor)));
  return zero_or_error(caller.memo.held(key)->flush(caller.memo));
}

Reply sys_close_range(Syscall& call, unsigned first, unsigned last, unsigned flags) {
  if (first > last || (flags & ~(CLOSE_RANGE_CLOEXEC | CLOSE_RANGE_UNSHARE)) != 0) {
    return fail(EINVAL);
  }
  DescriptorTable& table = call.caller().descriptors;
  std::vector<int> numbers;
  for (const auto& [number, entry] : table.entries()) {
    if (std::cmp_greater_equal(number, first) && std::cmp_less_equal(number, last)) {
      numbers.push_back(number);
    }
  }
  for (const int number : numbers) {
    if ((flags & CLOSE_RANGE_CLOEXEC) != 0) {
      TRY(table.set_close_on_exec(number, true));
    } else {
      TRY(table.remove(number));
    }
  }
  return 0;
}

Reply sys_dup(Syscall& call, int descriptor) {
  DescriptorTable& table = call.caller().descriptors;
  return table.add(TRY(table.get(descriptor)), false);
}

Reply sys_dup3(Syscall& call, int from, int to, int flags) {
  if (from == to || (flags & ~O_CLOEXEC) != 0) return fail(EINVAL);
  DescriptorTable& table = call.caller().descriptors;
  TRY(table.put(to, TRY(table.get(from)), flags != 0));
  return to;
}

Reply sys_dup2(Syscall& call, int from, int to) {
  if (from != to) return sys_dup3(call, from, to, 0);
  TRY(call.caller().descriptors.get(from));
  return to;
}

Reply sys_lseek(Syscall& call, int descriptor, std::int64_t offset, int whence) {
  return TRY(opened_file(call, descriptor))->seek(call.caller().memo, offset, whence);
}

Reply sys_fsync(Syscall& call, int descriptor) {
  return zero_or_error(TRY(opened_file(call, descriptor))->sync(call.caller().memo));
}

Reply sys_sync(Syscall& call) { return zero_or_error(call.vfs().sync(call.caller().memo)); }

Reply sys_syncfs(Syscall& call, int descriptor) {
  TRY(opened_file(call, descriptor));
  return sys_sync(call);
}

/// For advice, which changes nothing here.
Reply check_seekable(Syscall& call, int descriptor) {
  if (!TRY(opened_file(call, descriptor))->seekable()) return fail(ESPIPE);
  return 0;
}

Reply sys_flock(Syscall& call, int descriptor, int operation) {
  const FileRef file = TRY(opened_file(call, descriptor));
  const int kind = operation & ~LOCK_NB;
  if (kind != LOCK_SH && kind != LOCK_EX && kind != LOCK_UN) return fail(EINVAL);
  if (!file->lockable()) return fail(ENOLCK);
  return zero_or_error(file->lock(call.caller().memo, operation));
}

Result<LockRange> wanted_lock(Syscall& call, File& file, const struct flock& given) {
  if (given.l_type != F_RDLCK && given.l_type != F_WRLCK && given.l_type != F_UNLCK) {
    return fail(EINVAL);
  }
  const files::Caller caller = call.caller();
  std::int64_t origin = 0;
  if (given.l_whence == SEEK_CUR) {
    origin = static_cast<std::int64_t>(TRY(file.seek(caller.memo, 0, SEEK_CUR)));
  } else if (given.l_whence == SEEK_END) {
    origin = static_cast<std::int64_t>(TRY(file.stat(caller.memo)).size);
  } else if (given.l_whence != SEEK_SET) {
    return fail(EINVAL);
  }
  // Another thread may move the cursor while this one waits.
  origin = static_cast<std::int64_t>(caller.memo.first(files::Key("lock's origin"), origin));

  std::int64_t start = 0;
  std::int64_t end = 0;
  if (__builtin_add_overflow(origin, given.l_start, &start) ||
      __builtin_add_overflow(start, given.l_len, &end)) {
    return fail(EOVERFLOW);
  }
  if (end < start) std::swap(start, end);
  if (start < 0) return fail(EINVAL);
  return LockRange{given.l_type, static_cast<std::uint64_t>(start),
                   given.l_len == 0 ? LockRange::no_end : static_cast<std::uint64_t>(end)};
}

Reply lock_records(Syscall& call, File& file, int command, Address address) {
  auto given = TRY(call.read<struct flock>(address));
  if (!file.lockable()) return fail(ENOLCK);
  const LockRange wanted = TRY(wanted_lock(call, file, given));
  if (command == F_GETLK) {
    const std::optional<files::RecordLock> held = TRY(file.find_conflict(call.caller(), wanted));
    given.l_type = static_cast<short>(held ? held->type : F_UNLCK);
    if (held) {
      given.l_whence = SEEK_SET;
      given.l_start = static_cast<off_t>(held->start);
      given.l_len =
          held->end == LockRange::no_end ? 0 : static_cast<off_t>(held->end - held->start);
      given.l_pid = held->pid;
    }
    return zero_or_error(call.write(address, given));
  }

  if ((wanted.type == F_RDLCK && !file.readable()) ||
      (wanted.type == F_WRLCK && !file.writable())) {
    return fail(EBADF);
  }
  return zero_or_error(file.lock_records(call.caller(), wanted, command == F_SETLKW));
}

Reply pipe_capacity(File& file, std::optional<std::uint32_t> wanted) {
  auto* pipe = dynamic_cast<PipeEnd*>(&file);
  if (pipe == nullptr) return fail(EBADF);
  if (wanted) TRY(pipe->set_capacity(*wanted));
  return pipe->capacity();
}

Reply sys_fcntl(Syscall& call, int descriptor, int command) {
  DescriptorTable& table = call.caller().descriptors;
  const FileRef file = TRY(call.caller().file(descriptor));
  // Some commands take no argument, and the register may then hold anything.
  const std::uint64_t argument = call.argument(2);
  const auto number = static_cast<int>(argument);
  switch (command) {
    case F_DUPFD:
    case F_DUPFD_CLOEXEC:
      if (number < 0 || number >= table.limit()) return fail(EINVAL);
      return table.add(file, command == F_DUPFD_CLOEXEC, number);
    case F_GETFD:
      return TRY(table.close_on_exec(descriptor)) ? FD_CLOEXEC : 0;
    case F_SETFD:
      return zero_or_error(table.set_close_on_exec(descriptor, (number & FD_CLOEXEC) != 0));
    case F_GETFL:
      return file->flags() |
             (file->seekable() && (file->flags() & O_PATH) == 0 ? large_file_flag : 0);
    case F_SETFL:
      TRY(opened_file(call, descriptor))->set_status_flags(number);
      return 0;
    case F_GETPIPE_SZ:
      return pipe_capacity(*file, std::nullopt);
    case F_SETPIPE_SZ:
      return pipe_capacity(*file, number);
    case F_GETLK:
    case F_SETLK:
    case F_SETLKW:
      return lock_records(call, *TRY(opened_file(call, descriptor)), command, argument);
    default:
      return fail(EINVAL);
  }
}

Reply sys_ioctl(Syscall& call, int descriptor, unsigned request) {
  const files::Caller caller = call.caller();
  const FileRef file = TRY(opened_file(call, descriptor));
  const Address address = call.argument(2);
  switch (request) {
    case FIOCLEX:
    case FIONCLEX:
      return zero_or_error(caller.descriptors.set_close_on_exec(descriptor, request == FIOCLEX));
    case FIONBIO: {
      const int others = file->flags() & ~O_NONBLOCK;
      file->set_status_flags(TRY(call.read<int>(address)) != 0 ? others | O_NONBLOCK : others);
      return 0;
    }
    case FIONREAD: {
      const std::uint64_t ready = TRY(file->bytes_ready(caller.memo));
      return zero_or_error(
          call.write(address, static_cast<int>(std::min<std::uint64_t>(ready, INT_MAX))));
    }
    default:
      return fail(ENOTTY);
  }
}

Reply sys_memfd_create(Syscall& call, Address name, unsigned flags) {
  if ((flags & ~(MFD_CLOEXEC | MFD_ALLOW_SEALING)) != 0) return fail(EINVAL);
  const Result<std::string> text = call.read_string(name, memfd_name_max);
  if (!text && text.error().code == ENAMETOOLONG) return fail(EINVAL);
  FileRef file = TRY(call.vfs().open_unnamed(TRY(text)));
  return call.caller().descriptors.add(std::move(file), (flags & MFD_CLOEXEC) != 0);
}

}  // namespace

void add_file_descriptor_calls(Table& table) {
  table.add(SYS_close, "close", sys_close);
  table.add(SYS_close_range, "close_range", sys_close_range);
  table.add(SYS_dup, "dup", sys_dup);
  table.add(SYS_dup2, "dup2", sys_dup2);
  table.add(SYS_dup3, "dup3", sys_dup3);
  table.add(SYS_lseek, "lseek", sys_lseek);
  table.add(SYS_fsync, "fsync", sys_fsync);
  table.add(SYS_fdatasync, "fdatasync", sys_fsync);
  table.add(SYS_sync_file_range, "sync_file_range", sys_fsync);
  table.add(SYS_sync, "sync", sys_sync);
  table.add(SYS_syncfs, "syncfs", sys_syncfs);
  table.add(SYS_fadvise64, "fadvise64", check_seekable);
  table.add(SYS_readahead, "readahead", check_seekable);
  table.add(SYS_flock, "flock", sys_flock);
  table.add(SYS_fcntl, "fcntl", sys_fcntl);
  table.add(SYS_ioctl, "ioctl", sys_ioctl);
  table.add(SYS_memfd_create, "memfd_create", sys_memfd_create);
}

}  // namespace perdure::kernel
