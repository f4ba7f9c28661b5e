#include "kernel/syscalls/files/locks.h"

#include <sys/file.h>

#include <algorithm>
#include <set>

#include "kernel/bytes.h"
#include "kernel/syscalls/files/arguments.h"
#include "kernel/system.h"
#include "outside/quirks.h"

namespace perdure::kernel {
namespace {

using files::File;
using files::FileRef;

/// In the memo of a thread that waits for a record lock: the file, and the range as three numbers.
const files::Key awaited("awaited lock");
using RangeNumbers = std::array<std::uint64_t, 3>;

std::unexpected<Error> refuse_lock(const Syscall& call) {
  return call.refuse("lock on a file that is neither mounted nor private", ENOLCK);
}

/// The process that has the real folder could hold the same lock.
Result<> check_not_in_stand_in(const Syscall& call, const File& file) {
  if (call.has(quirk::locks_in_stand_ins) || !call.vfs().is_in_stand_in(file)) return {};
  return call.unsupported(
      "lock in a folder of /tmp that is private to another process; make it with mode 0755",
      ENOLCK);
}

/// SQLite's guard only their own database, which is as private as they are.
bool guards_a_database(const File& file, const LockRange& range) {
  return is_sqlites(range) || file.name().ends_with("-shm");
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

bool stands_in_the_way(const Process& process, const File& file, const LockRange& wanted) {
  const File* holder = process.descriptors.find_record_locks(file);
  return holder != nullptr && std::ranges::any_of(holder->held_locks(), [&](const LockRange& held) {
           return held.excludes(wanted);
         });
}

/// Whether that wait of `waiter` can end only after `first` has gone on.
bool depends_on(System& system, const Process& first, const Process& waiter, const File& file,
                const LockRange& wanted, std::set<int>& visited) {
  for (const auto& [id, process] : system.processes()) {
    if (id == waiter.id || !stands_in_the_way(process, file, wanted)) continue;
    if (id == first.id) return true;
    if (!visited.insert(id).second) continue;
    for (const Thread* thread : system.threads_of(process)) {
      const FileRef next = thread->memo.held(awaited);
      if (!next) continue;
      const auto [type, start, end] = *leading<RangeNumbers>(*thread->memo.note(awaited));
      if (depends_on(system, first, process, *next, {static_cast<int>(type), start, end},
                     visited)) {
        return true;
      }
    }
  }
  return false;
}

/// EDEADLK if the wait would close a circle among the image's processes.
Result<> begin_waiting(Syscall& call, const FileRef& file, const LockRange& wanted) {
  files::Memo& memo = call.thread().memo;
  if (memo.held(awaited)) return {};
  std::set<int> visited;
  if (depends_on(call.system(), call.process(), call.process(), *file, wanted, visited)) {
    return fail(EDEADLK);
  }
  memo.hold(awaited, file);
  memo.set_note(awaited, to_bytes(RangeNumbers{static_cast<std::uint64_t>(wanted.type),
                                               wanted.start, wanted.end}));
  return {};
}

void tell_mappings_of_locks(const Syscall& call, const FileRef& file) {
  for (Space* space : call.system().spaces()) space->notes.mapping_locks.follow_locks(file);
}

}  // namespace

Reply sys_flock(Syscall& call, int descriptor, int operation) {
  const FileRef file = TRY(opened_file(call, descriptor));
  const int kind = operation & ~LOCK_NB;
  if (kind != LOCK_SH && kind != LOCK_EX && kind != LOCK_UN) return fail(EINVAL);
  if (!file->lockable()) return refuse_lock(call);
  if (kind == LOCK_EX && file->lock_domain() == 0 && !call.has(quirk::unreported_unsupported)) {
    return call.unsupported("exclusive flock of a read-only file, which would exclude nobody",
                            ENOLCK);
  }
  if (kind != LOCK_UN) TRY(check_not_in_stand_in(call, *file));
  const Result<> locked = file->lock(call.caller().memo, operation);
  tell_mappings_of_locks(call, file);
  return zero_or_error(locked);
}

Reply lock_records(Syscall& call, int descriptor, int command, Address address) {
  const FileRef opened = TRY(opened_file(call, descriptor));
  File& file = *opened;
  auto given = TRY(call.read<struct flock>(address));
  const bool is_old = call.has(quirk::unchecked_arguments);
  const bool tests = command == F_GETLK || command == F_OFD_GETLK;
  const bool waits = command == F_SETLKW || command == F_OFD_SETLKW;
  files::Caller caller = call.caller();
  caller.locks_as_open_file = command >= F_OFD_GETLK;
  if (caller.locks_as_open_file && given.l_pid != 0) return fail(EINVAL);
  if (!is_old && (given.l_whence < SEEK_SET || given.l_whence > SEEK_END ||
                  (tests && given.l_type == F_UNLCK))) {
    return fail(EINVAL);
  }
  if (!file.lockable()) return refuse_lock(call);
  const LockRange wanted = TRY(wanted_lock(call, file, given));
  if (wanted.type != F_UNLCK && !guards_a_database(file, wanted))
    TRY(check_not_in_stand_in(call, file));
  if (tests) {
    const std::optional<files::RecordLock> held = TRY(file.find_conflict(caller, wanted));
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
  const files::Key is_late("lock outlasts its descriptor");
  const Result<> locked =
      caller.memo.note(is_late) != nullptr ? Result<>{} : file.lock_records(caller, wanted, waits);
  // Another thread has closed the descriptor, so no later close would end the lock.
  if (locked && wanted.type != F_UNLCK && !caller.locks_as_open_file &&
      !call.has(quirk::locks_after_close) &&
      (caller.memo.note(is_late) != nullptr ||
       caller.descriptors.get(descriptor).value_or(nullptr) != opened)) {
    caller.memo.set_note(is_late, {});
    TRY(file.lock_records(caller, {F_UNLCK, wanted.start, wanted.end}, false));
    return fail(EBADF);
  }
  if (caller.locks_as_open_file) tell_mappings_of_locks(call, opened);
  // Linux looks for no deadlock among the locks of open files.
  if (!locked && locked.error().code == files::waiting_code && !is_old &&
      !caller.locks_as_open_file) {
    TRY(begin_waiting(call, opened, wanted));
  }
  return zero_or_error(locked);
}

}  // namespace perdure::kernel
