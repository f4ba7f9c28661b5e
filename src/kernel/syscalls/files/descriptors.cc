// What is done to a descriptor or its open file: close, dup, seek, sync, fcntl and ioctl.
#include <linux/close_range.h>
#include <linux/random.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <algorithm>
#include <array>
#include <climits>

#include "files/tree/named_file.h"
#include "kernel/objects/internet/interfaces.h"
#include "kernel/objects/pipe.h"
#include "kernel/objects/socket.h"
#include "kernel/syscalls/files/arguments.h"
#include "kernel/syscalls/files/calls.h"
#include "kernel/syscalls/files/locks.h"
#include "kernel/syscalls/files/turns.h"
#include "kernel/system.h"
#include "kernel/upgrade/late_writes.h"
#include "outside/quirks.h"

namespace perdure::kernel {
namespace {

using files::Closing;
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
  if (!caller.memo.held(key)) {
    const files::FileRef file = TRY(caller.descriptors.remove(descriptor));
    prepare_to_close(call.system(), call.process(), file);
    caller.memo.hold(key, file);
  }
  const FileRef file = caller.memo.held(key);
  // The memo and this function hold it too.
  if (call.has(quirk::moves_only_at_close))
    TRY(call.vfs().before_close(caller.memo, *file, file.use_count() == 2));
  const bool has_copy = file->is_outward() && file.use_count() > 2 &&
                        std::ranges::any_of(caller.descriptors.entries(), [&](const auto& entry) {
                          return entry.second.file == file;
                        });
  return zero_or_error(file->flush(caller.memo, has_copy ? Closing::copy : Closing::last));
}

/// Before a call other than close(2) closes the descriptor, if that is open.
Result<> await_writes(Syscall& call, int descriptor) {
  const Result<FileRef> file = call.caller().descriptors.get(descriptor);
  if (!file || call.has(quirk::authorless_writes)) return {};
  return (*file)->flush(call.caller().memo, Closing::unasked);
}

Reply sys_close_range(Syscall& call, unsigned first, unsigned last, unsigned flags) {
  if (first > last || (flags & ~(CLOSE_RANGE_CLOEXEC | CLOSE_RANGE_UNSHARE)) != 0) {
    return fail(EINVAL);
  }
  if ((flags & CLOSE_RANGE_UNSHARE) != 0 && !call.has(quirk::unreported_unsupported) &&
      call.system().threads_of(call.process()).size() > 1) {
    return call.unsupported("CLOSE_RANGE_UNSHARE in a process with threads", EINVAL);
  }
  DescriptorTable& table = call.caller().descriptors;
  std::vector<int> numbers;
  for (const auto& [number, entry] : table.entries()) {
    if (std::cmp_greater_equal(number, first) && std::cmp_less_equal(number, last)) {
      if ((flags & CLOSE_RANGE_CLOEXEC) == 0) TRY(await_writes(call, number));
      numbers.push_back(number);
    }
  }
  for (const int number : numbers) {
    if ((flags & CLOSE_RANGE_CLOEXEC) != 0) {
      TRY(table.set_close_on_exec(number, true));
    } else {
      prepare_to_close(call.system(), call.process(), TRY(table.remove(number)));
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
  FileRef file = TRY(table.get(from));
  TRY(await_writes(call, to));
  TRY(table.put(to, std::move(file), flags != 0));
  return to;
}

Reply sys_dup2(Syscall& call, int from, int to) {
  if (from != to) return sys_dup3(call, from, to, 0);
  TRY(call.caller().descriptors.get(from));
  return to;
}

Reply sys_lseek(Syscall& call, int descriptor, std::int64_t offset, int whence) {
  const FileRef file = TRY(opened_file(call, descriptor));
  if ((whence < SEEK_SET || whence > SEEK_HOLE) && !call.has(quirk::unchecked_arguments))
    return fail(EINVAL);
  return with_cursor(call, file, [&] { return file->seek(call.caller().memo, offset, whence); });
}

Reply sys_fsync(Syscall& call, int descriptor) {
  return zero_or_error(TRY(opened_file(call, descriptor))->sync(call.caller().memo));
}

Reply sys_sync(Syscall& call) { return zero_or_error(call.vfs().sync(call.caller().memo)); }

Reply sys_syncfs(Syscall& call, int descriptor) {
  return zero_or_error(call.vfs().sync(call.caller().memo, *TRY(opened_file(call, descriptor))));
}

/// Waits for the whole file, which is more than any of its flags asks.
Reply sys_sync_file_range(Syscall& call, int descriptor, std::int64_t offset, std::int64_t size,
                          unsigned flags) {
  const FileRef file = TRY(opened_file(call, descriptor));
  if (!call.has(quirk::unchecked_arguments)) {
    constexpr unsigned known =
        SYNC_FILE_RANGE_WAIT_BEFORE | SYNC_FILE_RANGE_WRITE | SYNC_FILE_RANGE_WAIT_AFTER;
    if ((flags & ~known) != 0 || offset < 0 || size < 0 || offset > INT64_MAX - size)
      return fail(EINVAL);
    if (dynamic_cast<files::NamedFile*>(file.get()) == nullptr) return fail(ESPIPE);
  }
  return zero_or_error(file->sync(call.caller().memo));
}

/// These two only steer a cache, and there is none.
Reply sys_fadvise(Syscall& call, int descriptor, std::int64_t /*offset*/, std::int64_t size,
                  int advice) {
  if (!TRY(opened_file(call, descriptor))->seekable()) return fail(ESPIPE);
  const bool is_known = advice >= POSIX_FADV_NORMAL && advice <= POSIX_FADV_NOREUSE;
  return call.has(quirk::unchecked_arguments) || (is_known && size >= 0) ? Reply(0) : fail(EINVAL);
}

Reply sys_readahead(Syscall& call, int descriptor) {
  const FileRef file = TRY(opened_file(call, descriptor));
  if (call.has(quirk::unchecked_arguments)) return file->seekable() ? Reply(0) : fail(ESPIPE);
  if (!file->readable()) return fail(EBADF);
  const auto* named = dynamic_cast<files::NamedFile*>(file.get());
  return named != nullptr && !named->is_folder() ? Reply(0) : fail(EINVAL);
}

/// Turns O_ASYNC on or off, for a file that IoSignals::are_sent_by.
void set_async(Syscall& call, int descriptor, const FileRef& file, bool is_on) {
  IoSignals::Settings settings = call.system().io_signals.settings_of(file);
  if (std::exchange(settings.is_on, is_on) == is_on) return;
  settings.descriptor = descriptor;
  call.system().io_signals.set(file, settings);
}

bool sends_io_signals(const Syscall& call, const File& file) {
  return !call.has(quirk::no_io_signals) && IoSignals::are_sent_by(file);
}

/// For F_SETOWN and its kin.
Reply steer_io_signal(Syscall& call, const FileRef& file, int command, std::uint64_t argument) {
  System& system = call.system();
  IoSignals::Settings settings = system.io_signals.settings_of(file);
  f_owner_ex& owner = settings.owner;
  const auto number = static_cast<int>(argument);
  switch (command) {
    case F_GETOWN:
      return owner.type == F_OWNER_PGRP ? -owner.pid : owner.pid;
    case F_GETOWN_EX:
      return zero_or_error(call.write(argument, owner));
    case F_GETSIG:
      return settings.signal;
    case F_SETSIG:
      if (number != 0 && !is_signal(number)) return fail(EINVAL);
      settings.signal = number;
      break;
    case F_SETOWN:
      if (number == INT_MIN) return fail(EINVAL);
      owner = {number < 0 ? F_OWNER_PGRP : F_OWNER_PID, std::abs(number)};
      break;
    default: {
      const auto [type, id] = TRY((call.read<std::array<int, 2>>(argument)));
      if (type < F_OWNER_TID || type > F_OWNER_PGRP) return fail(EINVAL);
      owner = {static_cast<decltype(owner.type)>(type), id};
    }
  }
  const auto is_owner = [&](const auto& entry) {
    return entry.first == owner.pid || entry.second.group == owner.pid;
  };
  if (command != F_SETSIG && owner.pid != 0 && system.find_thread(owner.pid) == nullptr &&
      std::ranges::none_of(system.processes(), is_owner)) {
    return fail(ESRCH);
  }
  system.io_signals.set(file, settings);
  return 0;
}

Reply set_status_flags(Syscall& call, int descriptor, int flags) {
  const FileRef file = TRY(opened_file(call, descriptor));
  const bool is_async = (flags & O_ASYNC) != 0;
  const bool may_be_async = sends_io_signals(call, *file);
  // On a file in the tree, Linux does nothing for O_ASYNC, and O_DIRECT only avoids a cache.
  if (!call.has(quirk::unreported_unsupported) && !file->seekable()) {
    if (is_async && !may_be_async) return call.unsupported("O_ASYNC", EINVAL);
    if ((flags & O_DIRECT) != 0) return call.unsupported("O_DIRECT on a pipe or socket", EINVAL);
  }
  file->set_status_flags(flags);
  if (may_be_async) set_async(call, descriptor, file, is_async);
  return 0;
}

/// Null unless Linux has the command, and it is not emulated.
const char* missing_command(int command) {
  switch (command) {
    case F_GETLEASE:
    case F_SETLEASE:
      return "file lease";
    case F_NOTIFY:
      return "F_NOTIFY";
    case F_ADD_SEALS:
    case F_GET_SEALS:
      return "file seal";
    default:
      return nullptr;
  }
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
      return file->flags() | (call.system().io_signals.settings_of(file).is_on ? O_ASYNC : 0) |
             (file->seekable() && (file->flags() & O_PATH) == 0 ? large_file_flag : 0);
    case F_SETFL:
      return set_status_flags(call, descriptor, number);
    case F_GETOWN:
    case F_SETOWN:
    case F_GETOWN_EX:
    case F_SETOWN_EX:
    case F_GETSIG:
    case F_SETSIG:
      if (!call.has(quirk::unchecked_arguments)) TRY(opened_file(call, descriptor));
      if (!sends_io_signals(call, *file)) return call.unsupported("fcntl for SIGIO", EINVAL);
      return steer_io_signal(call, file, command, argument);
    case F_GETPIPE_SZ:
      return pipe_capacity(*file, std::nullopt);
    case F_SETPIPE_SZ:
      return pipe_capacity(*file, number);
    case F_OFD_GETLK:
    case F_OFD_SETLK:
    case F_OFD_SETLKW:
      if (!call.has(quirk::unchecked_arguments)) TRY(opened_file(call, descriptor));
      if (call.has(quirk::no_open_file_locks)) return fail(EINVAL);
      [[fallthrough]];
    case F_GETLK:
    case F_SETLK:
    case F_SETLKW:
      return lock_records(call, descriptor, command, argument);
    default:
      if (!call.has(quirk::unchecked_arguments)) TRY(opened_file(call, descriptor));
      if (const char* what = missing_command(command)) return call.unsupported(what, EINVAL);
      return fail(EINVAL);
  }
}

/// ENOTTY would say that Linux has no such request for this file.
Reply refuse_request(Syscall& call, files::File& file, unsigned request) {
  if (call.has(quirk::unreported_unsupported)) return fail(ENOTTY);
  const bool is_socket = dynamic_cast<Socket*>(&file) != nullptr;
  if (is_socket && !call.has(quirk::no_interfaces)) {
    if (auto reply = ask_about_interface(call, request, call.argument(2))) return std::move(*reply);
  }
  if (is_socket && (_IOC_TYPE(request) == _IOC_TYPE(SIOCGIFCONF) || request == TIOCOUTQ)) {
    return call.unsupported(fmt::format("ioctl {:#x} on a socket", request), EOPNOTSUPP);
  }
  if (request == RNDGETENTCNT && file.name().ends_with("random") &&
      S_ISCHR(TRY(file.stat(call.thread().memo)).mode)) {
    return call.unsupported("ioctl RNDGETENTCNT", EOPNOTSUPP);
  }
  return fail(ENOTTY);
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
    case FIOASYNC: {
      if (call.has(quirk::no_io_signals)) return refuse_request(call, *file, request);
      const bool is_on = TRY(call.read<int>(address)) != 0;
      if (sends_io_signals(call, *file)) {
        set_async(call, descriptor, file, is_on);
      } else if (is_on) {
        return file->seekable() ? fail(ENOTTY) : call.unsupported("O_ASYNC", EINVAL);
      }
      return 0;
    }
    case FIONREAD: {
      const std::uint64_t ready = TRY(file->bytes_ready(caller.memo));
      return zero_or_error(
          call.write(address, static_cast<int>(std::min<std::uint64_t>(ready, INT_MAX))));
    }
    default:
      return refuse_request(call, *file, request);
  }
}

Reply sys_memfd_create(Syscall& call, Address name, unsigned flags) {
  if ((flags & ~(MFD_CLOEXEC | MFD_ALLOW_SEALING)) != 0)
    return call.refuse(fmt::format("memfd_create with flags {:#x}", flags), EINVAL);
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
  table.add(SYS_sync_file_range, "sync_file_range", sys_sync_file_range);
  table.add(SYS_sync, "sync", sys_sync);
  table.add(SYS_syncfs, "syncfs", sys_syncfs);
  table.add(SYS_fadvise64, "fadvise64", sys_fadvise);
  table.add(SYS_readahead, "readahead", sys_readahead);
  table.add(SYS_flock, "flock", sys_flock);
  table.add(SYS_fcntl, "fcntl", sys_fcntl);
  table.add(SYS_ioctl, "ioctl", sys_ioctl);
  table.add(SYS_memfd_create, "memfd_create", sys_memfd_create);
}

}  // namespace perdure::kernel
