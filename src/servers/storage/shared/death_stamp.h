#pragma once

#include <linux/futex.h>

#include <cstdint>

#include "base/fd.h"

namespace perdure::servers::storage {

/// If the calling thread dies while this lasts, Linux gives the file a new time. That comes after
/// the thread's last system call, and before the locks of its process end.
///
/// The word at `offset` must hold the thread's ID. It is named to Linux as a robust futex, which is
/// written through a mapping when its owner dies. A file system in memory may set no time for that.
class DeathStamp {
 public:
  DeathStamp(const Fd& file, std::size_t offset);
  DeathStamp(const DeathStamp&) = delete;
  DeathStamp& operator=(const DeathStamp&) = delete;
  ~DeathStamp();

  /// Of that word, as a later process reads it.
  [[nodiscard]] static bool has_died(std::uint32_t word) { return (word & FUTEX_OWNER_DIED) != 0; }

 private:
  std::size_t size_;
  void* mapping_;
  robust_list_head own_{};
  /// The C library's.
  robust_list_head* earlier_ = nullptr;
};

}  // namespace perdure::servers::storage
