#include "kernel/futexes.h"

#include <linux/futex.h>
#include <sys/syscall.h>

#include <algorithm>
#include <functional>

#include "files/mounts/locked_work.h"
#include "kernel/bytes.h"
#include "outside/quirks.h"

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

/// What a robust mutex's word becomes when the thread dies, if a waiter must then be woken. A free
/// one is on its list only if it was about to take it, or to wake the next.
std::optional<std::uint32_t> after_death(const System& system, std::uint32_t word, int thread) {
  if ((word & FUTEX_TID_MASK) == 0 && !system.has(quirk::lost_wake_ups)) return word;
  if ((word & FUTEX_TID_MASK) != static_cast<std::uint32_t>(thread)) return std::nullopt;
  return (word & FUTEX_WAITERS) | FUTEX_OWNER_DIED;
}

Result<> mark_owner_dead(System& system, const Thread& thread, Address address) {
  Space& space = *thread.process.space;
  const auto word = TRY(space.memory().read_value<std::uint32_t>(address));
  const auto marked = after_death(system, word, thread.id);
  if (!marked) return {};
  if (marked != word) TRY(space.memory().write_value(address, *marked));
  wake_futex(system, space, address, 1);
  return {};
}

/// Gives `visit` the address of each word on the thread's robust list.
Result<> walk_robust_list(const Thread& thread, const std::function<Result<>(Address)>& visit) {
  if (thread.robust_list == 0) return {};
  guest::Memory& memory = thread.process.space->memory();
  const auto list = TRY(memory.read_value<RobustList>(thread.robust_list));
  Address entry = list.first & link_mask;
  for (int seen = 0; entry != thread.robust_list && seen < ROBUST_LIST_LIMIT; ++seen) {
    // In a parallel image, the mutex's next owner may link it into its own list at once.
    const Result<Address> next = memory.read_value<Address>(entry);
    TRY(visit(entry + list.word_offset));
    entry = TRY(next) & link_mask;
  }
  if (list.in_progress == 0) return {};
  return visit((list.in_progress & link_mask) + list.word_offset);
}

/// `space` matters only for a word that is not in the shared pages.
std::vector<Thread*> waiters_on(System& system, const Space* space, std::uint64_t key,
                                std::uint32_t bits) {
  std::vector<Thread*> waiters;
  for (auto& [id, thread] : system.threads()) {
    if (!thread.progress || !thread.progress->futex) continue;
    const FutexWait& wait = *thread.progress->futex;
    const bool in_reach = (key & shared_bit) != 0 || thread.process.space.get() == space;
    if (in_reach && wait.key == key && (wait.bits & bits) != 0) waiters.push_back(&thread);
  }
  std::ranges::sort(waiters, {}, [&](const Thread* thread) {
    const bool is_last = thread->process.stopped && !system.has(quirk::lost_wake_ups);
    return std::pair(is_last, thread->progress->futex->ticket);
  });
  return waiters;
}

const files::Key& idle_key() {
  static const files::Key key("is idle");
  return key;
}

int wake(System& system, const std::vector<Thread*>& waiters, int count) {
  int woken = 0;
  for (Thread* waiter : waiters) {
    if (woken >= count) break;
    if (system.calling_thread != nullptr && waiter->memo.note(idle_key()) != nullptr)
      system.vfs().locked_work().enlist(waiter->id);
    waiter->progress->futex.reset();
    waiter->progress->parked = false;
    ++woken;
  }
  return woken;
}

}  // namespace

std::uint64_t futex_key(const Space& space, Address address) {
  const guest::Region* region = space.memory().layout().find(address);
  if (region == nullptr || !region->is_shared()) return address & ~shared_bit;
  return shared_bit | (region->file->offset + (address - region->range.start));
}

std::vector<Thread*> futex_waiters(System& system, const Space& space, Address address,
                                   std::uint32_t bits) {
  return waiters_on(system, &space, futex_key(space, address), bits);
}

int wake_futex(System& system, const Space& space, Address address, int count, std::uint32_t bits) {
  return wake(system, futex_waiters(system, space, address, bits), count);
}

void note_idle_waiters(System& system) {
  // A thread that is only held up may be in the middle of handing a mutex over.
  const auto is_held_up = [](const auto& entry) {
    const Thread& thread = entry.second;
    return thread.process.stopped ||
           (thread.progress && !thread.progress->futex && thread.registers.rax == SYS_futex);
  };
  if (std::ranges::any_of(system.threads(), is_held_up)) return;
  // Python's threads wait for their interpreter 5 ms at a time.
  constexpr Duration idle_wait_min = 20ms;
  const outside::Clocks now = system.outside().time.last_clocks();
  for (auto& [id, thread] : system.threads()) {
    if (!thread.progress || !thread.progress->futex) continue;
    const std::optional<Deadline>& deadline = thread.progress->deadline;
    if (!deadline || deadline->left(now) >= idle_wait_min) thread.memo.set_note(idle_key(), {});
  }
}

SharedMutexes::SharedMutexes(System& system, const Process& process)
    : system_(system), files_(process.space->notes.shared) {
  if (files_.empty()) return;
  for (const Thread* thread : system.threads_of(process)) {
    std::ignore = walk_robust_list(*thread, [&](Address address) -> Result<> {
      TRY(process.space->memory().read_value<std::uint32_t>(address));
      const std::uint64_t key = futex_key(*process.space, address);
      if ((key & shared_bit) != 0) held_.emplace_back(key, thread->id);
      return {};
    });
  }
}

void SharedMutexes::abandon() const {
  image::SharedPages& pages = system_.vfs().shared_pages();
  for (const auto& [key, thread] : held_) {
    const Address place = key & ~shared_bit;
    const auto word = leading<std::uint32_t>(pages.load(place, sizeof(std::uint32_t))).value_or(0);
    const auto marked = after_death(system_, word, thread);
    if (!marked) continue;
    if (marked != word) pages.store(place, to_bytes(*marked));
    wake(system_, waiters_on(system_, nullptr, key, any_futex_bits), 1);
  }
}

void release_futexes(System& system, Thread& thread) {
  Space& space = *thread.process.space;
  // Like Linux, this gives up quietly at a bad address.
  std::ignore = walk_robust_list(
      thread, [&](Address address) { return mark_owner_dead(system, thread, address); });
  if (thread.clear_id_at != 0 && space.memory().write_value(thread.clear_id_at, 0)) {
    wake_futex(system, space, thread.clear_id_at, 1);
  }
}

}  // namespace perdure::kernel
