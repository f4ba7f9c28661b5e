#include "kernel/syscalls/futex/priority.h"

#include <linux/futex.h>

#include "kernel/futexes.h"
#include "kernel/parallel_runs.h"
#include "kernel/syscalls/files/arguments.h"
#include "kernel/waiting.h"

namespace perdure::kernel {
namespace {

int owner_of(std::uint32_t value) { return static_cast<int>(value & FUTEX_TID_MASK); }

/// The node cannot change a word atomically, so no thread may run until this system call is over.
Result<std::uint32_t> read_to_change(const Syscall& call, Address word) {
  for (const Space* space : call.system().spaces()) halt_threads(call.system(), *space);
  return call.read<std::uint32_t>(word);
}

/// Without a clock it does not wait.
Reply lock(const Syscall& call, Address word, std::optional<clockid_t> clock, Address deadline) {
  Progress& progress = *call.thread().progress;
  const Space& space = *call.process().space;
  const Wait wait(call);
  if (clock && !progress.repeated_attempt) {
    if (const Timeout time = TRY(read_timeout(call, deadline))) wait.limit_on(*clock, *time, true);
  }
  if (!progress.futex) {
    const std::uint32_t value = TRY(read_to_change(call, word));
    if (owner_of(value) == call.thread().id)
      return progress.repeated_attempt ? Reply(0) : fail(EDEADLK);
    if (owner_of(value) == 0) {
      const bool has_waiters = !futex_waiters(call.system(), space, word).empty();
      return zero_or_error(call.write<std::uint32_t>(
          word, call.thread().id | (value & FUTEX_OWNER_DIED) | (has_waiters ? FUTEX_WAITERS : 0)));
    }
    if (call.system().find_thread(owner_of(value)) == nullptr) return fail(ESRCH);
    if (!clock) return fail(EAGAIN);
    TRY(call.write<std::uint32_t>(word, value | FUTEX_WAITERS));
    progress.futex = {futex_key(space, word), any_futex_bits, call.system().new_serial()};
  }
  if (wait.expired()) return fail(ETIMEDOUT);
  progress.parked = true;
  return waiting_through_signals();
}

Reply unlock(const Syscall& call, Address word) {
  if (owner_of(TRY(read_to_change(call, word))) != call.thread().id) return fail(EPERM);
  const Space& space = *call.process().space;
  const std::vector<Thread*> waiters = futex_waiters(call.system(), space, word);
  TRY(call.write<std::uint32_t>(word, waiters.empty() ? 0 : waiters.front()->id | FUTEX_WAITERS));
  wake_futex(call.system(), space, word, 1);
  return 0;
}

}  // namespace

bool is_priority_command(int command) {
  return command == FUTEX_LOCK_PI || command == FUTEX_LOCK_PI2 || command == FUTEX_TRYLOCK_PI ||
         command == FUTEX_UNLOCK_PI;
}

Reply use_priority_futex(const Syscall& call, Address word, int operation, Address deadline) {
  const int command = operation & FUTEX_CMD_MASK;
  const bool names_wall_clock = (operation & FUTEX_CLOCK_REALTIME) != 0;
  if (names_wall_clock && command != FUTEX_LOCK_PI2) return fail(ENOSYS);
  if (command == FUTEX_UNLOCK_PI) return unlock(call, word);
  if (command == FUTEX_TRYLOCK_PI) return lock(call, word, std::nullopt, 0);
  const bool is_wall = names_wall_clock || command == FUTEX_LOCK_PI;
  return lock(call, word, is_wall ? CLOCK_REALTIME : CLOCK_MONOTONIC, deadline);
}

}  // namespace perdure::kernel
