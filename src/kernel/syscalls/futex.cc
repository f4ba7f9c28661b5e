// Futexes, and the lists by which the kernel releases an ended thread's.

#include <linux/futex.h>
#include <sys/syscall.h>

#include "base/hash.h"
#include "kernel/futexes.h"
#include "kernel/syscalls/families.h"
#include "kernel/syscalls/futex/priority.h"
#include "kernel/waiting.h"
#include "outside/quirks.h"

namespace perdure::kernel {
namespace {

constexpr std::uint64_t wakes_per_handover = 8;

/// `clock` is set if the timeout is a reading of that clock, rather than a length.
Reply wait(const Syscall& call, Address word, std::uint32_t expected, Address timeout_at,
           std::optional<clockid_t> clock, std::uint32_t bits) {
  Progress& progress = *call.thread().progress;
  const Wait wait(call);
  if (!progress.repeated_attempt) {
    const Timeout timeout = TRY(read_timeout(call, timeout_at));
    if (TRY(call.read<std::uint32_t>(word)) != expected) return fail(EAGAIN);
    if (timeout && clock) {
      wait.limit_on(*clock, *timeout, true);
    } else {
      wait.limit_to(timeout);
    }
    progress.futex = {futex_key(*call.process().space, word), bits, call.system().new_serial()};
  }
  if (!progress.futex) return 0;
  if (wait.expired()) return fail(ETIMEDOUT);
  if (progress.deadline) return wait.park();
  // With no timeout to keep, SA_RESTART applies.
  progress.parked = true;
  return files::waiting();
}

/// A thread that takes a lock again before its next trap would starve the one that it woke, since
/// turns end only at traps. So some wakes end the turn, in a pattern that no loop can keep step
/// with.
int wake(const Syscall& call, Address word, int count, std::uint32_t bits) {
  System& system = call.system();
  const int woken = wake_futex(system, *call.process().space, word, count, bits);
  if (woken > 0 && hash64(system.new_serial(), 0) % wakes_per_handover == 0) {
    system.schedule.turn_left = 0;
  }
  return woken;
}

/// Returns how many it woke and moved.
int requeue(const Syscall& call, Address from, int wake_count, int move_count, Address to) {
  const Space& space = *call.process().space;
  int count = wake_futex(call.system(), space, from, wake_count);
  for (Thread* waiter : futex_waiters(call.system(), space, from)) {
    if (move_count-- <= 0) break;
    waiter->progress->futex->key = futex_key(space, to);
    ++count;
  }
  return count;
}

/// Linux looks up the page of a futex that other processes may share.
Result<> check_word(const Syscall& call, Address word, int operation) {
  if (word % sizeof(std::uint32_t) != 0) return fail(EINVAL);
  if ((operation & FUTEX_PRIVATE_FLAG) != 0 || call.has(quirk::unchecked_arguments)) return {};
  if (call.process().space->memory().accessible(word, 1, PROT_READ) == 0) return fail(EFAULT);
  return {};
}

/// The fourth argument is a timeout's address or a count, as the operation has it.
Reply sys_futex(Syscall& call, Address word, int operation, int value, std::uint64_t fourth,
                Address other_word, std::uint32_t last) {
  // The page of a word that has been waited on may have gone since.
  if (!call.thread().progress->repeated_attempt) TRY(check_word(call, word, operation));
  const int command = operation & FUTEX_CMD_MASK;
  if (is_priority_command(command) && !call.has(quirk::no_priority_futexes))
    return use_priority_futex(call, word, operation, fourth);
  if (!call.has(quirk::unchecked_arguments)) {
    const bool is_requeue = command == FUTEX_REQUEUE || command == FUTEX_CMP_REQUEUE;
    if ((operation & FUTEX_CLOCK_REALTIME) != 0 && command != FUTEX_WAIT_BITSET) {
      return call.unsupported(fmt::format("futex operation {} on the wall clock", command));
    }
    if (is_requeue && (value < 0 || static_cast<int>(fourth) < 0)) return fail(EINVAL);
    if (is_requeue) TRY(check_word(call, other_word, operation));
  }
  const bool has_bits = command == FUTEX_WAIT_BITSET || command == FUTEX_WAKE_BITSET;
  const std::uint32_t bits = has_bits ? last : any_futex_bits;
  if (bits == 0) return fail(EINVAL);

  switch (command) {
    case FUTEX_WAIT:
      return wait(call, word, value, fourth, std::nullopt, bits);
    case FUTEX_WAIT_BITSET:
      return wait(call, word, value, fourth,
                  (operation & FUTEX_CLOCK_REALTIME) != 0 ? CLOCK_REALTIME : CLOCK_MONOTONIC, bits);
    case FUTEX_WAKE:
    case FUTEX_WAKE_BITSET:
      return wake(call, word, std::max(value, 1), bits);
    case FUTEX_CMP_REQUEUE:
      if (TRY(call.read<std::uint32_t>(word)) != last) return fail(EAGAIN);
      [[fallthrough]];
    case FUTEX_REQUEUE:
      return requeue(call, word, value, static_cast<int>(fourth), other_word);
    default:
      return call.unsupported(fmt::format("futex operation {}", command));
  }
}

Reply sys_set_tid_address(Syscall& call, Address address) {
  call.thread().clear_id_at = address;
  return call.thread().id;
}

Reply sys_set_robust_list(Syscall& call, Address list, std::size_t size) {
  if (size != sizeof(robust_list_head)) return fail(EINVAL);
  call.thread().robust_list = list;
  return 0;
}

Reply sys_sched_yield(Syscall& call) {
  call.system().schedule.turn_left = 0;
  return 0;
}

}  // namespace

void add_futex_calls(Table& table) {
  table.add(SYS_futex, "futex", sys_futex);
  table.add(SYS_set_tid_address, "set_tid_address", sys_set_tid_address);
  table.add(SYS_set_robust_list, "set_robust_list", sys_set_robust_list);
  table.add(SYS_sched_yield, "sched_yield", sys_sched_yield);
  // The host would write to the program's memory behind our back. The C library does without.
  table.add_constant(SYS_rseq, "rseq", -ENOSYS);
  table.add_constant(SYS_membarrier, "membarrier", -ENOSYS);
}

}  // namespace perdure::kernel
