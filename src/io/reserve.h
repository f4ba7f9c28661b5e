#pragma once

#include <atomic>
#include <mutex>

#include "base/lifetime.h"
#include "io/disk.h"

namespace perdure::io {

inline constexpr std::string_view reserve_file = "reserve";

/// Space that a part holds in a file, and gives up when its disk is full, so that it can still
/// start and record the changes that free it. Calls block, and are safe on any thread.
class Reserve {
 public:
  struct Level {
    DiskSpace disk;
    std::uint64_t held_bytes = 0;
    std::uint64_t wanted_bytes = 0;
  };

  /// It holds `bytes_max`, or one part in `divisor` of a small disk.
  Reserve(Disk& disk, std::uint64_t bytes_max, std::uint64_t divisor)
      : disk_(disk), bytes_max_(bytes_max), divisor_(divisor) {}

  /// Takes back what it has given up, as far as that leaves a quarter of its size free.
  [[nodiscard]] Result<Level> refill();
  /// While the Hold lasts, `refill` takes nothing back.
  Hold keep_released();
  /// False if it has nothing left to give.
  bool release(std::uint64_t bytes);

 private:
  Result<> open();

  Disk& disk_;
  std::uint64_t bytes_max_;
  std::uint64_t divisor_;
  std::atomic<int> keepers_ = 0;
  std::mutex mutex_;
  std::shared_ptr<File> file_;
  std::uint64_t held_bytes_ = 0;
};

}  // namespace perdure::io
