#include "io/reserve.h"

#include <algorithm>

namespace perdure::io {

Result<> Reserve::open() {
  if (file_) return {};
  auto file = disk_.open(std::string(reserve_file));
  if (!file && file.error().code == ENOENT) file = disk_.create(std::string(reserve_file));
  held_bytes_ = TRY(TRY(file)->size());
  file_ = std::move(*file);
  return {};
}

Result<Reserve::Level> Reserve::refill() {
  const std::scoped_lock lock(mutex_);
  Level level{.disk = TRY(disk_.space())};
  level.wanted_bytes = std::min(bytes_max_, level.disk.size_bytes / divisor_);
  const std::uint64_t margin = level.wanted_bytes / 4;
  if (open() && keepers_ == 0 && held_bytes_ < level.wanted_bytes &&
      level.disk.free_bytes > margin) {
    const std::uint64_t size =
        std::min(level.wanted_bytes, held_bytes_ + level.disk.free_bytes - margin);
    if (file_->reserve(size)) {
      held_bytes_ = size;
      // Without it after a power cut, the part could not start if others filled the disk first.
      if (file_->sync()) std::ignore = disk_.sync();
    } else {
      std::ignore = file_->truncate(held_bytes_);
    }
    level.disk = TRY(disk_.space());
  }
  level.held_bytes = held_bytes_;
  return level;
}

Hold Reserve::keep_released() {
  ++keepers_;
  return Hold([this] { --keepers_; });
}

bool Reserve::release(std::uint64_t bytes) {
  const std::scoped_lock lock(mutex_);
  if (!open() || held_bytes_ == 0) return false;
  const std::uint64_t size = held_bytes_ - std::min(held_bytes_, round_up(bytes, block_bytes_max));
  if (!file_->truncate(size)) return false;
  held_bytes_ = size;
  // A journalling file system reuses the blocks only once their release is committed.
  std::ignore = file_->sync();
  return true;
}

}  // namespace perdure::io
