#pragma once

#include <cstdint>
#include <vector>

#include "kernel/system.h"

namespace perdure::kernel {

inline constexpr std::uint32_t any_futex_bits = ~0U;

/// Names a word: by its address, or by its place in the shared pages if it is there. Every address
/// space that maps such a word gives it the same key.
[[nodiscard]] std::uint64_t futex_key(const Space& space, Address address);

/// The threads that wait on this word with any of `bits`, the longest waiting first.
[[nodiscard]] std::vector<Thread*> futex_waiters(System& system, const Space& space,
                                                 Address address,
                                                 std::uint32_t bits = any_futex_bits);
/// Wakes up to `count` of them, and says how many.
int wake_futex(System& system, const Space& space, Address address, int count,
               std::uint32_t bits = any_futex_bits);

/// For when no thread can run. Those that wait now, and for long, are idle: they wait for work, and
/// not for a busy mutex. One that is woken under a file lock works under that lock too.
void note_idle_waiters(System& system);

/// For a thread that is ending: marks the robust mutexes that it holds, and wakes whoever joins it.
void release_futexes(System& system, Thread& thread);

/// The robust mutexes that a process's threads hold in shared pages, noted before execve(2)
/// replaces the memory that lists them.
class SharedMutexes {
 public:
  SharedMutexes(System& system, const Process& process);
  /// Marks their owners as dead, and wakes a waiter of each.
  void abandon() const;

 private:
  System& system_;
  /// So that their pages stay.
  std::map<Address, files::FileRef> files_;
  /// Their keys, with their owners.
  std::vector<std::pair<std::uint64_t, int>> held_;
};

}  // namespace perdure::kernel
