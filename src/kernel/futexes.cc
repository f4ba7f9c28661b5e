#include "kernel/futexes.h"

#include <linux/futex.h>

#include <algorithm>

namespace perdure::kernel {
namespace {

/// robust_list_head.
struct RobustList {
  Address first;
  std::int64_t word_offset;
  /// The mutex that the thread was taking or giving up.
  Address in_progress;
};

/// The lowest bit of a link marks a mutex with priority inheritance.
constexpr Address link_mask = ~Address{1};
/// Set in the key of a word in the shared pages.
constexpr std::uint64_t shared_bit = 1ULL << 63;

Result<> mark_owner_dead(System& system, const Thread& thread, Address address) {
  Space& space = *thread.process.space;
  const auto word = TRY(space.memory().read_value<std::uint32_t>(address));
  if ((word & FUTEX_TID_MASK) != static_cast<std::uint32_t>(thread.id)) return {};
  const std::uint32_t marked = (word & FUTEX_WAITERS) | FUTEX_OWNER_DIED;
  TRY(space.memory().write_value(address, marked));
  wake_futex(system, space, address, 1);
  return {};
}

Result<> release_robust_list(System& system, const Thread& thread) {
  guest::Memory& memory = thread.process.space->memory();
  const auto list = TRY(memory.read_value<RobustList>(thread.robust_list));
  Address entry = list.first & link_mask;
  for (int seen = 0; entry != thread.robust_list && seen < ROBUST_LIST_LIMIT; ++seen) {
    TRY(mark_owner_dead(system, thread, entry + list.word_offset));
    entry = TRY(memory.read_value<Address>(entry)) & link_mask;
  }
  if (list.in_progress == 0) return {};
  return mark_owner_dead(system, thread, (list.in_progress & link_mask) + list.word_offset);
}

}  // namespace

std::uint64_t futex_key(const Space& space, Address address) {
  const guest::Region* region = space.memory().layout().find(address);
  if (region == nullptr || !region->is_shared()) return address & ~shared_bit;
  return shared_bit | (region->file->offset + (address - region->range.start));
}

std::vector<Thread*> futex_waiters(System& system, const Space& space, Address address,
                                   std::uint32_t bits) {
  const std::uint64_t key = futex_key(space, address);
  std::vector<Thread*> waiters;
  for (auto& [id, thread] : system.threads()) {
    if (!thread.progress || !thread.progress->futex) continue;
    const FutexWait& wait = *thread.progress->futex;
    const bool in_reach = (key & shared_bit) != 0 || thread.process.space.get() == &space;
    if (in_reach && wait.key == key && (wait.bits & bits) != 0) waiters.push_back(&thread);
  }
  std::ranges::sort(waiters, {},
                    [](const Thread* thread) { return thread->progress->futex->ticket; });
  return waiters;
}

int wake_futex(System& system, const Space& space, Address address, int count, std::uint32_t bits) {
  int woken = 0;
  for (Thread* waiter : futex_waiters(system, space, address, bits)) {
    if (woken >= count) break;
    waiter->progress->futex.reset();
    waiter->progress->parked = false;
    ++woken;
  }
  return woken;
}

void release_futexes(System& system, Thread& thread) {
  Space& space = *thread.process.space;
  // Like Linux, this gives up quietly at a bad address.
  if (thread.robust_list != 0) std::ignore = release_robust_list(system, thread);
  if (thread.clear_id_at != 0 && space.memory().write_value(thread.clear_id_at, 0)) {
    wake_futex(system, space, thread.clear_id_at, 1);
  }
}

}  // namespace perdure::kernel
