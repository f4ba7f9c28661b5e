#pragma once

#include <memory>
#include <string>
#include <vector>

#include "io/disk.h"
#include "io/loop.h"
#include "store/timing.h"
#include "store/wal/recovery.h"

namespace perdure::store {

/// The files of a write-ahead log that a start found damaged, and set aside.
///
/// While any is left, a start keeps the blobs that no log names.
class DamagedFiles {
 public:
  DamagedFiles(io::Loop& loop, io::Disk& disk, std::vector<std::string> names);

  [[nodiscard]] bool empty() const { return names_.empty() && !is_removing_; }
  /// Call it while nothing needs them. True once they have been kept long enough for a look.
  [[nodiscard]] bool tick();
  /// Call it at each tick while a shard may need them. Now and then it reads them again.
  void reread(const Options& options, std::function<void(std::vector<SavedLog>)> done);
  /// Frees their space, but leaves a file that says that there was such a log.
  void shrink();
  void remove();

 private:
  io::Disk& disk_;
  std::vector<std::string> names_;
  bool is_removing_ = false;
  bool is_reading_ = false;
  Ticks kept_ticks_ = 0;
  Ticks unread_ticks_ = 0;
  Ticks read_pause_ = ticks(4s);
  std::unique_ptr<io::Worker> worker_;
};

}  // namespace perdure::store
